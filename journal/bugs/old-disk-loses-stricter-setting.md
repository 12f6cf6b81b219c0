# old-disk-loses-stricter-setting

State: open. Rank 2. Harm: lost data.

An old disk silently loses a later, stricter setting, such as a lower cap, if the router never ran with the value on that disk. So does a disk from 0.4.0 if both were set under that release.

**Found by.** An independent test of the operator's tools, by a model. Its script failed two runs of two.

**Cause.** Only a running router extends a setting's history. Friends have one from the default to the later value, and the old disk makes up one from the default to its own. `History.Latest` takes that for a branch that the member has chosen.

**Fix.** None has been tried, for lack of time. `wick set` could record each step, under a lock that the router's own writes of the histories share. Taking every stricter value from another branch would undo what a member has really chosen on the old disk.

**Test.** `home.TestAStricterSettingReturnsToADiskWhoseOwnWasNeverSealed`, which is expected to fail.
