# feed-behind-a-forwarding-page-is-missed

State: fixed. Rank 3. Harm: wrong answer.

If a front page only forwarded to `/en/`, a follower saw that as its title, and never its feed.

**Found by.** A comparison with what site generators write, by a model. It showed in 2 of 2 runs.

**Cause.** Only redirects by HTTP were followed.

**Fix.** A refresh tag or field is followed too, up to three times, if it waits ten seconds at most and stays on the site. One inside `noscript` counts if a script of the page changes the address. A page that names a feed ends the way.

**Tried and failed.** Nothing. A page that forwards by a script alone is not followed.

**Cost.** One more request for each such page.

**Test.** `news.TestAFrontPageThatOnlyForwardsIsFollowed`.
