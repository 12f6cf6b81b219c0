# loss-unseen-while-follower-is-off

State: fixed. Rank 2. Harm: lost data.

If a folder went missing while its follower was off and nobody visited, a backup that was put in its place passed for deletions. The follower then kept the later files only in its bin.

**Found by.** An independent test of the fixes to rebuilds, by a model.

**Cause.** Only a check of the folder noted that it was away, and only questions and visitors caused one.

**Fix.** A first holder also checks the folder whenever it fails to list it.

**Test.** `holders.TestALossIsNotedWhileNobodyAsks`.
