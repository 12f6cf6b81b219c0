# old-disk-loses-stricter-setting

State: fixed. Rank 2. Harm: lost data.

An old disk silently lost a later, stricter setting, such as a lower cap, if the router had never run with the value on that disk. So did a disk from 0.4.0 if both were set under that release.

**Found by.** An independent test of the operator's tools, by a model. Its script failed two runs of two.

**Cause.** Only a running router extends a setting's history. Friends have one from the default to the later value, and the old disk makes up one from the default to its own. `History.Latest` takes that for a branch that the member has chosen.

**Fix.** `wick set` stores a random step in the state, which the router adds to the history. A history from another branch now counts as later, unless it lacks the last such step on this disk. So a command since the disk was put back still stands, and no clock is needed.

**Cost.** A looser value that is edited into an old disk's `config.toml` by hand gives way once to a later, stricter one, and `wick status` says so.

**Test.** `home.TestAStricterSettingReturnsUnlessTheMemberHasChosenSince` and `sealed.TestOnlyASettingThatContinuesThisDisksReturns`.
