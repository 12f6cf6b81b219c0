# old-disk-returns-dead-inbox

State: fixed. Rank 2. Harm: availability.

An inbox that was made after an old disk's copy came back, but took no file, and the status blamed its folder.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** Only `wick inbox` derived an inbox's keys, and a sealed copy has none.

**Fix.** A rekey derives them if an inbox waits for the site. An inbox that still has none does not return, and the status gives the command that opens it again.

**Cost.** None.

**Tried and failed.** Deriving them for every site was weighed, but a seized router would then have the secret of an inbox that is opened later.

**Test.** `home.TestARecoveredInboxHasItsKeys` and `TestAnOldDiskSaysHowToGetAnInboxBack`.
