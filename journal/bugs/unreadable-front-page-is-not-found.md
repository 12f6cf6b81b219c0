# unreadable-front-page-is-not-found

State: fixed. Rank 2. Harm: wrong answer.

A site's link said "not found" if its front page could no longer be read.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** The page got 503 under its own name, and 404 under its folder's.

**Cause.** A request for a folder did not ask whether its front page had been published.

**Fix.** It asks, for each name that a front page can have, and answers 503.

**Cost.** None.

**Test.** `folder.TestAFrontPageThatCanNoLongerBeReadIsNotDenied`, which fails on the code before the fix. The finder's script passed once with its trigger and once without.
