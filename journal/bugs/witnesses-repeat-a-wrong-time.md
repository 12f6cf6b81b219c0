# witnesses-repeat-a-wrong-time

State: fixed. Rank 2. Harm: wrong answer.

In a mesh of two, a router with an old disk and a clock that was set back served a recorded `GET` again. A mesh whose first routers had a wrong date kept it after every clock had been set right, and its sites got no day keys. No release had this.

**Found by.** An independent test of day keys and witnesses, by a model.

**How it showed.** A pair served a recording again on six seeds of six. Two routers that were three days slow were joined by ten right ones. After all twelve had been set right and restarted in turn, all were still three days slow.

**Cause.** A door gave its agreed time, and not its own. So nothing drew the mesh back to its clocks, and a router's only witness repeated what that router had just told it.

**Fix.** A door that remembers few others gives its own clock, since such a mesh hides nobody.

**Tried and failed.** Considered and not built: a door that kept silent while its witnesses contradict it could be matched with the blocks that have [no day keys](wrong-date-keeps-links-readable.md).

**What was left.** A larger mesh would [keep a wrong time](wrong-time-sticks.md) that most of its doors had once agreed on, until they were stopped together.

**Test.** `node.TestAFriendWithARightClockVouchesForNoWrongOne` and `node.TestAMeshOfRightClocksAgreesOnTheRightTime`.
