# mending-at-once-wipes-follower

State: fixed. Rank 1. Harm: lost data.

A member deleted the published folder, and ran `wick mirror` into it within seconds. Once the first files had landed, the follower moved the other 57 of 60 to its bin, and the mirror said "up to date". No release had this.

**Found by.** An independent test of mirrors into a published folder, by a model.

**Cause.** A folder that was away for under 10 s counted as rebuilt, though the mirror's sign showed that it was being restored. That sign also came up to a second after the folder.

**Fix.** [The sign holds the loss](mending-ends-before-older-files-are-replaced.md), however briefly the folder was away. What the mending does not bring is still missed after it.

**Cost.** None beyond that fix's. Copying back by hand within 10 s still looks like a rebuild.

**Test.** `folder.TestAFolderThatIsMendedAtOnceIsNoRebuild`.
