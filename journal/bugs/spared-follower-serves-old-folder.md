# spared-follower-serves-old-folder

State: fixed. Rank 3. Harm: wrong answer.

A follower that [had been spared a leap](leap-shuts-out-follower-in-step.md) served deleted files once its folder was put back from a backup. No release had this cause.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** It stored that it may pass the floor, but not for which files.

**Fix.** It forgets that when it finds its folder put back, and is spared again only by the tag that its files have now.

**Tried and failed.** Forgetting alone was not enough: the stored tag was still that of the later files, and matched the waiver again.

**Cost.** None.

**Test.** `holders.TestAFollowerThatPassesTheSignpostServesNoCopyThatIsPutBack` fails without the fix.
