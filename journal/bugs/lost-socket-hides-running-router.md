# lost-socket-hides-running-router

State: fixed. Rank 1. Harm: exposure.

If the control socket was deleted, `unpublish` and `friend remove` succeeded and the running router did nothing.

**Found by.** An independent test of problems that others have reported of similar programs, by a model.

**How it showed.** 15 s after both commands the folder was served and the tunnel was up, while `status` called the router stopped.

**Cause.** Nearly any failure to connect was taken for a stopped router.

**Fix.** A router counts as stopped only if its lock is free. Otherwise a command waits up to 10 s for the socket, and then fails. The router makes a deleted socket or lock again, and takes up the change by itself anyway.

**Tried and failed.** Nothing.

**Elsewhere.** The check is where every client connects, so it covers `doctor`, package `mesh` and any other cause of a failed connection.

**Cost.** A command may wait 10 s for a router that is starting or stopping.

**Test.** `daemon.TestADeletedControlSocketHidesNoRouter`, which fails if the router does not look, and `store.TestARouterTakesADeletedLockAgain`. The finder's script passed in two runs, and in one with its trigger left out.
