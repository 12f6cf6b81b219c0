# fast-clock-doubts-an-undo

State: open. Rank 3. Harm: availability.

If you edit a page while your clock is fast, put the clock right and then undo the edit, the page gives 503 until `wick confirm`.

**Found by.** An independent test under load and faults, by a model, in 3 of 3 runs on real routers with a clock that was an hour fast.

**Cause.** The edit's entry bears the fast clock's time. `isBackdated` takes a file that is dated over a minute before its entry for a restored one, even if that entry lies in the future.

**Tried and failed.** Nothing was built. Believing every file whose entry lies in the future would publish a real restore as an edit, for as long as the clock was fast.

**What to try.** Date an entry by the file's own time of change, or by the witnesses' time.

**Test.** `folder.TestAnUndoIsBelievedAfterAFastClockIsPutRight` is expected to fail.
