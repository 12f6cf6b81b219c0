# witnesses-repeat-a-wrong-time

State: open. Rank 2. Harm: exposure.

A mesh whose first routers had a wrong date keeps it after every clock has been set right, and its sites then get no day keys. In a mesh of two, a router with an old disk and a clock that was set back can serve a recorded `GET` again.

**Found by.** An independent test of day keys and witnesses, by a model.

**How it showed.** Two routers that were three days slow were joined by ten right ones. After all twelve had been set right and restarted in turn, all were still three days slow. A pair served a recording again on six seeds of six.

**Cause.** A door gives its agreed time, and not its own. So nothing draws the mesh back to its clocks, and a router's only witness repeats what that router has just told it.

**Fix.** None yet. Stopping all routers together clears the agreed time.

**Tried and failed.** Two ways were considered and not built. A door that gave its own clock could be matched with a site that shows one. A door that kept silent while its witnesses contradict it could be matched with the blocks that have [no day keys](wrong-date-keeps-links-readable.md).

**Test.** `node.TestAMeshOfRightClocksAgreesOnTheRightTime` and `node.TestAFriendWithARightClockVouchesForNoWrongOne` are expected to fail.
