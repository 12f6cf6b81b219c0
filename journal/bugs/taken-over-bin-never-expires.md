# taken-over-bin-never-expires

State: fixed. Rank 2. Harm: exposure.

Once a second router had taken a site over, the withdrawn texts in its bin stayed for good.

**Found by.** An independent test of operators' tools, by a model, from reading.

**Cause.** A router expired only the bins of sites that it followed.

**Fix.** It does the same in the folders that it publishes. That also covers the bin which a restore leaves there.

**Cost.** Each published folder is opened once an hour.

**Tried and failed.** Nothing.

**Test.** `e2e.TestABinExpiresInAFolderThatIsNoLongerACopy`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `e2e.TestABinIsSealedInAFolderThatIsNoLongerACopy`.
