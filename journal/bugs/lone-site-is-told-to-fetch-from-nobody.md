# lone-site-is-told-to-fetch-from-nobody

State: fixed. Rank 3. Harm: wrong answer.

When a writer copied an earlier draft back into a site with no second router, `wick status` advised `wick mirror`, which then failed.

**Found by.** A test as a new member, by a model.

**Cause.** The advice did not ask whether the site has followers.

**Fix.** Without one, the status says that readers do not get the file, and offers to put the later one back or to run `wick confirm`.

**Elsewhere.** `wick doctor` gives that advice only while a follower is up. The two warnings about a directory that was put back arise only at a site that has had followers.

**Test.** `e2e.TestASiteWithNoSecondRouterIsNotToldToFetchFromOne` fails without the fix.
