# command-at-start-passes-for-an-old-disk

State: fixed. Rank 2. Harm: availability.

A router that started while a command was storing a change could say that its directory had been put back. It then served no folder whose second router was away, until `wick confirm`.

**Found by.** Repeated runs of the script `upgrade-0.3.1` of `cli` on busy cores. It failed in 2 of 70, and a shortened form in 3 of 504.

**Cause.** A command writes `state.json` and then its stamp. The starting router compared the two without the lock.

**Fix.** If they differ, it looks again under the lock. The other looks without the lock only decide whether to take it.

**Cost.** A router that starts on a real copy waits for a command that is writing there.

**Test.** `home.TestAStateThatACommandIsWritingIsNoCopy` fails 6 runs of 6 without the fix. With it, `upgrade-0.3.0` and `upgrade-0.3.1` passed 160 runs of 160 each.
