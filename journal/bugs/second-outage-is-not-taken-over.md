# second-outage-is-not-taken-over

State: open. Rank 3. Harm: availability.

A download that has moved to a site's other router cannot move again. If that router dies too, the download waits for nearly four minutes and fails, even though the first is back.

**Found by.** A review of the promises against the fixes, by a model.

**How it showed.** It is the cost of [second-outage-two-holders](second-outage-two-holders.md). Before that fix such a download was reset after 9 s, even if its holder came back. The audit's check **takeover** counts the wait as a breach, and was left as it is.

**Cause.** A request may reach each run of a holder only once, and both have had it.

**Fix.** Only for a download whose own holder returns before it has moved. Its stand-in is now kept, with a window of 0, and finishes the answer in a later outage. That holds one connection at the other holder, and fails if the program there hangs up on a reader who takes nothing.

**Tried and failed.** Asking a holder again under a new id would break the promise of at most once. A holder that has restarted could be asked, but a reader cannot tell it from one that has forgotten the stream.

**Test.** `session.TestADownloadThatHasMovedCanMoveBack` is expected to fail. `session.TestAnotherHolderFinishesTheSameAnswerInASecondOutage` shows the part that is fixed, and failed before.
