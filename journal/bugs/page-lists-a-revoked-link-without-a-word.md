# page-lists-a-revoked-link-without-a-word

State: fixed. Rank 3. Harm: wrong answer.

On an old disk that had not caught up, the home page offered a revoked link for copying, and did not say that it might be dead.

**Found by.** An independent test of the page in Chromium, by a model.

**Cause.** The page reads links from the state, and so lacked the caution that [`wick link list` gives](stopped-router-gives-out-revoked-link.md).

**Fix.** Your sites and Inbox give that caution on the same condition: the router has not caught up, or has no friend up.

**Tried and failed.** Nothing else was built. Hiding the links would leave a member with no friend yet without the link of a first site.

**Test.** `cli.TestThePageSaysThatALinkWhichItListsMayBeRevoked`, which fails without the fix.
