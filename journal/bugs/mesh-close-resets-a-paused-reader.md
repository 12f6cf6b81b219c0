# mesh-close-resets-a-paused-reader

State: fixed. Rank 1. Harm: wrong answer.

A Go program's `Close` succeeded, but a reader that had paused for over 30 s got a reset in place of the end.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** If the last write had just filled the control socket, the mark of the end did not fit, and `Close` dropped it in silence.

**Fix.** `Close` first enlarges the socket's buffer. If the mark still does not fit in time, it returns `ErrReset`.

**Cost.** One more call to the system for each connection.

**Tried and failed.** Waiting on in the background was weighed, but the program may end first.

**Test.** `control.TestAStreamEndsInGoodOrderThoughItsReaderHasPaused`.
