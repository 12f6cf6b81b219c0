# follower-finds-old-disk-late

State: open. Rank 3. Harm: wrong answer.

If the first router returns on a disk from before it invited its second, that one may take a minute or more to find it. Meanwhile readers can get pages that you have since changed or deleted.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** On a busy machine an edit took over 30 s in 6 runs of 18, and once had not arrived after 130 s. The script of [the earlier bug](disk-from-before-invitation-freezes-site.md) failed 2 runs of 5. The control has not been run.

**Cause.** It has not been traced.

**Tried and failed.** Nothing yet.

**Test.** `e2e.TestARunningFollowerSoonFindsAFirstHolderThatHasForgottenIt`, which is expected to fail on some runs.
