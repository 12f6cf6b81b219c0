# stopped-fetch-blocks-the-next

State: fixed. Rank 3. Harm: availability.

If `wick release fetch` was killed, or its terminal was closed, the same command then failed, because an empty folder was left. If the friend withdrew or replaced the release during a fetch, wick said that it had been altered or damaged.

**Found by.** [An independent check](../second-check-of-0.7.md), by a model. Release 0.6.0 had no such command.

**Cause.** The folder was made before the minutes of fetching, and removed only on an orderly end. A file that is no longer offered just ends, so its first part failed the checksum.

**Fix.** The folder is tried at the start, and made once the release has passed. After a wrong checksum, wick asks whether the friend still has the file.

**Elsewhere.** `wick release offer` clears its own unfinished folder. If the friend offers the same release again, a fetch that asks in the moment between the two copies still fails, and [says why](small-wrong-messages.md).

**Cost.** One more request after a wrong checksum.

**Test.** `e2e.TestAFetchThatIsKilledWouldLeaveNoFolder` and `release.TestAFileThatIsWithdrawnHalfwayIsNotCalledAltered`.
