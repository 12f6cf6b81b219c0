# cancelled-file-is-delivered

State: fixed. Rank 2. Harm: exposure.

A file was delivered after `wick outbox --cancel` had succeeded.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** With the inbox off, `send` gave up, the entry was cancelled, and the inbox started. The file arrived in five of six tries.

**Cause.** The attempt that `send` leaves behind had the copy open, and the router looked for cancelled entries only at its next retry.

**Fix.** Each read of a copy first checks that it still has its name. What has left whole cannot be called back, and the command says so.

**Test.** `outbox.TestAnAttemptUnderWayDeliversNothingOnceItsEntryIsTakenOut` fails without the fix.
