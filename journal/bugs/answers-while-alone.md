# answers-while-alone

State: fixed. Rank 1. Harm: wrong answer.

A request reached a site's program over 2 s after its router had lost its last friend, when it could have missed a rekey.

**Found by.** The project's own audit, four times in the plan `rough` with seed 164469231, on starved cores. That run's record is lost, so it is inferred that this was its cause.

**Cause.** A tunnel that has stalled or been starved stays up through 5 s of silence. A visitor that was waiting for room, the disk or a processor was passed on in that time, since the router still counted as caught up.

**Fix.** A visitor is passed on only while some friend has been heard in the last 0.9 s, as visits to the router's own sites already were. Otherwise it waits.

**Cost.** None, since no answer could leave meanwhile.

**Tried and failed.** A visit by the router's own member was suspected first, but is held back already.

**Test.** `daemon.TestAVisitorWhoWaitedIsNotServedWhileNoFriendIsHeard`.
