# refused-file-waits-for-weeks

State: fixed. Rank 2. Harm: availability.

A file that a full inbox had refused some twenty times was not tried again for weeks.

**Found by.** An independent test of inboxes, by a model, which read the code and did not play this.

**Cause.** The gap between attempts doubled without bound.

**Fix.** It ends at about a day.

**Cost.** An inbox that keeps refusing learns about once a day that the sender is online.

**Tried and failed.** Nothing else was tried.

**Test.** `outbox.TestAFileThatWasRefusedManyTimesIsStillTriedAboutDaily`.
