# wrong-time-sticks

State: fixed. Rank 3. Harm: wrong answer.

A large mesh kept a wrong time that most of its routers once agreed on, even after their clocks were set right, until they were stopped together.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](witnesses-repeat-a-wrong-time.md).

**Cause.** Except in a small mesh, a door gives its agreed time and not its own, which would mark its router. So nothing drew the mesh back to its clocks.

**Fix.** A router goes by its own clock if that is over 30 s from its witnesses and [all its friends bear it out](../time-without-feedback.md). Smaller errors can stay.

**Tried and failed.** A door moved the time that it gives a fixed step towards its own clock, and a router whose witnesses contradicted it asked again each minute. In the test below, a step of 1 s mended 31 s of the three days, and one of 60 s mended 121 s, since witnesses must agree within 2 s. Any step also shows which way a door's clock is wrong. Giving the door's own clock passed, but shows its whole error, which marks its router. None was kept.

**Test.** `node.TestALargeMeshOfRightClocksAgreesOnTheRightTime` failed before. Forty routers that start three days slow are set right and restarted in turn. `witness.TestNoFriendsCanMarkTheDoorOfARightRouter` and `witness.TestOnlyAllFriendsTogetherOverruleWitnesses` test the rule.
