# wrong-time-sticks

State: open. Rank 3. Harm: wrong answer.

A large mesh keeps a wrong time that most of its routers once agreed on, even after their clocks are set right, until they are stopped together.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](witnesses-repeat-a-wrong-time.md).

**Cause.** Except in a small mesh, a door gives its agreed time and not its own, which would mark its router. So nothing draws the mesh back to its clocks.

**Tried and failed.** A door moved the time that it gives a fixed step towards its own clock, and a router whose witnesses contradicted it asked again each minute. In the test below, a step of 1 s mended 31 s of the three days, and one of 60 s mended 121 s, since witnesses must agree within 2 s. Any step also shows which way a door's clock is wrong. Giving the door's own clock passed, but shows its whole error, which marks its router. None was kept.

**Test.** `node.TestALargeMeshOfRightClocksAgreesOnTheRightTime`, which is expected to fail. Forty routers that start three days slow are set right and restarted in turn, and the first is still three days slow ten minutes later.
