# restarted-follower-refuses-an-edit

State: open. Rank 3. Harm: availability.

If a second router hears of an edit just as it returns from missing another, or as one of several, or is upgraded amid one, and then cannot reach the first router, it refuses that file until it can.

**Found by.** The audit's plan `upgrade-followers`, in one of its first two runs, with 16 of 2,187 readings refused.

**Cause.** A follower that has restarted cannot know whether readers have seen the edit, so it shows no earlier version. It lacks the new one.
The same goes for one that was cut off, and hears of an edit before it has caught up. That fits a run of `followers` on crowded cores, with 10 of 2,016 readings refused: a follower returned at 30.6 s, a file of 3 MB was made at 34.8 s, and the first router was cut off at 40.8 s, before any copy was whole. The follower's own state was not recorded. An excuse for that trigger was added to the audit, and taken out again on review, since the cause was only inferred.

**A 502 in place of the refusal.** The follower seeks its first holder for 25 s before it refuses. In one run a [signpost crossed the split](audit-misses-news-that-crosses-a-split.md) in that time, and the follower rightly stopped.
Two readers of the missing file then had a 502 after 34 and 36 s, while every other file had been served. The audit [no longer excuses that](audit-excuses.md).

**Mended: a plain restart.** A site's only follower now [stores the earlier edition that it offers](../whole-editions.md), and neither acknowledges nor shows a later one before its disk has that.
This had been thought unsafe, since the first holder may have published the edit beyond a split. But it can do that only by the follower's acknowledgement, or by a signpost that stops the follower. Among several followers, one that has restarted asks the others.

**Mended: a return with no signpost.** Nothing is published past a site's only follower without a signpost, and that comes with the changes. So one that returns and gets none now goes on with the edition that it had, until it has the bytes or the edit is firm.

**What is left.**

- A follower that was stopped as 0.7.0 or earlier has stored nothing that shows whether a reader has had the edit. The audit names only this case.
- A follower that gets a signpost as it returns was taken to be stopped by that, so the edit may have been published at once.
- One of several followers returns, and another may have published the edit by a notice.
- All of several followers restart, or the edit has changed over 256 paths.

In the first two cases any answer but a refusal could be wrong.

**Test.** `holders.TestAFileStaysUpThoughItWasEditedAsOneOfTwoFollowersReturned`, which is expected to fail. The mended parts have `holders.TestAFileStaysUpThoughItWasEditedAsItsFollowerReturned`, `replica.TestAFollowerThatReturnsAmidAnEditGoesBackToNothingThatWasShown`, `holders.TestAFileStaysUpThoughItsFollowerRestartedBeforeItWasCopied`, `holders.TestARestartedFollowerNeverGoesBackToTheEditionOnItsDisk` and `replica.TestAFollowerThatRestartsAmidAnEditGoesBackToNothingThatWasShown`.
