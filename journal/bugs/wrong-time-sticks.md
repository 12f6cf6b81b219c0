# wrong-time-sticks

State: open. Rank 3. Harm: wrong answer.

A large mesh keeps a wrong time that most of its routers once agreed on, even after their clocks are set right, until they are stopped together.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](witnesses-repeat-a-wrong-time.md).

**Cause.** Except in a small mesh, a door gives its agreed time and not its own, which would mark its router. So nothing draws the mesh back to its clocks.

**Fix.** None has been tried, for lack of time. A door could move the time that it gives a small, fixed step towards its own clock.

**Test.** `node.TestALargeMeshOfRightClocksAgreesOnTheRightTime`, which is expected to fail. Forty routers that start three days slow are set right and restarted in turn, and the first is still three days slow ten minutes later.
