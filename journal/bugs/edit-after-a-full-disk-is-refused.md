# edit-after-a-full-disk-is-refused

State: open. Rank 3. Harm: availability.

If your first router restarts after its disk was full, a page that you changed both then and since can get 503 although both routers are up, until you change it again or run `wick confirm`.

**Found by.** The audit's plan `merges` with the seed 1040202138, on starved routers. Four readings of 498 were refused, and four mirrors of 76 failed.

**How it showed.** The disk filled at 82 s. A page was written at 96 s, and the follower copied it. The first holder was killed and restarted at 97.5 s, and at 99 s the page was replaced by one that names its author.
Readers then got 503 in place of 404, until the next edit at 110 s. Another page, which had been edited just before the kill, was refused for 2 s.

**Cause.** The follower brings back an entry that the first holder never stored, and [each such path that differs from the folder is in doubt](unstored-change-outlasts-its-undo.md), since the disk may have been put back.
A page that is held back counts as absent, which is what the disk had recorded, so the new edit is no change at all. In the holders' tests an ordinary edit while the router was off was refused as well.

**Not tried.** A file that was written after the follower's entry could settle the doubt, as it does between the rival versions of an old disk. The audit has no excuse for this bug, so the plan can fail on it.

**Test.** `holders.TestAPageThatIsHeldBackAfterAnUnstoredEditIsMissingAndNotRefused`, which is expected to fail.
