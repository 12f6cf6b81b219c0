# reader-header-502-on-idle-connection

State: fixed. Rank 3. Harm: availability.

With `--tell-reader header`, a visitor who connects and waits before the first request got 502 if the program had closed its idle connection meanwhile.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A client waited for 4 s, at a program that waits for 2 s, and 9 of 9 requests failed. Without the option it saw the close and connected again. 0.3.1 did the same.

**Cause.** The holder connects to the program when the visit begins, and keeps that connection unwatched for the first request.

**Fix.** When the first request comes, the holder looks whether that connection has ended, and opens another if so. Between later requests the program's close reaches the visitor, [as over a direct connection](../holders-web-side.md).

**Tried and failed.** Nothing.

**Cost.** The look takes a millisecond.

**Test.** `program.TestALateFirstRequestReachesAProgramThatEndsIdleConnections`, which failed before the fix.
