# reader-header-502-on-idle-connection

State: open. Rank 3. Harm: availability.

With `--tell-reader header`, a visitor who connects and waits before the first request gets 502 if the program has closed its idle connection meanwhile.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A client waited for 4 s, at a program that waits for 2 s, and 9 of 9 requests failed. Without the option it saw the close and connected again. 0.3.1 did the same.

**Cause.** The holder connects to the program when the visit begins, and keeps that connection unwatched for the first request.

**Tried and failed.** Nothing was built. One way is left to try: watch that connection, and open another if it has ended.

**Test.** `program.TestALateFirstRequestReachesAProgramThatEndsIdleConnections`, which is expected to fail.
