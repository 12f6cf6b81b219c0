# used-connection-stays-a-run

State: fixed. Rank 3. Harm: availability.

A long download starved beside shorter ones if its connection had once gone on from one answer to a longer one. No release had the order that this switched off.

**Found by.** A review of [the fix for copies](copy-is-always-due.md), by a model.

**Cause.** A flow that was marked as a run of transfers kept that mark for life, and took every link on its way out of the order by due times.

**Fix.** The mark ends when the flow has rested for 5 s, with its count of bytes and its age. A copy that goes on is marked again when its size next grows.

**Cost.** None that we know of. It was not measured at full size.

**Tried and failed.** Nothing else was tried.

**Since then.** The order by due times [has been removed](../due-downloads.md#why-it-was-removed), and this fix and its own test with it.

**Test.** `e2e.TestADownloadStartsWhileAFollowerCopies` and `flow.TestAShortDownloadPassesLongOnesOfAnyAge`.
