# clock-locks-out-a-moved-friend

State: fixed. Rank 2. Harm: availability.

A router could be kept out of the mesh for hours or weeks, if it or its only friend dialled from a new address after either clock had been stepped. That held even when both clocks were right again. No release had this fault.

**Found by.** A model that had not written [dated hellos](replayed-hello-draws-an-answer.md), by playing ordinary machines against them.

**How it showed.** In virtual time, each of these had no tunnel when the test ended. By the rule, each waits for as long as the step, and starts again after a minute's pause in the dialling.

- A board with no clock battery and no time server was off for a week, and came back at a new address.
- A board's clock was a week slow at its last handshake, and was then set right. Its friend's clock had always been right.
- A laptop started 9 h fast, as after another system has set its clock to local time. The clock was set right a moment later, and the laptop dialled from elsewhere the next day.
- A router started an hour fast while its friend dialled. Setting its clock right did not end the wait.

**Cause.** A hello from a clock that has lost time is what a recording would be, and the wait had no end but the size of the step. Three faults also made right clocks seem wrong.
A router's dates did not follow its clock back until the next start. The least fresh date stayed where a fast clock had put it. And a new lead was stored only when a tunnel came or went, so a power cut lost it.

**Fix.** Stale hellos are answered once they have kept coming for a minute, if either friend has no tunnel or lacks most of the mesh. A bit in the hello says that of its sender.
A router stores how far its dates are ahead of its clock, and keeps that lead at the next start. The least fresh date follows a clock that is set back, and a step of either clock is stored at the next handshake.

**Tried and failed.** These were considered and not built.

| Design | Why not |
| --- | --- |
| A longest wait for everybody | Any minute of recorded dialling would then draw an answer. A friend who is in the mesh has no need of it |
| A sender that is cut off leaves the date out | One recorded packet would do. It also leaves out a router whose only friend is in the mesh, and must dial it |
| A longest wait only for a router with no tunnel at all | Two routers of one household have a tunnel to each other |
| A true time beside the shifted date | It shows each friend the clock's error, and does nothing for a clock that is still wrong |

**Cost.** [A recording of over a minute can draw an answer](undated-hello-draws-an-answer.md), if the friend was cut off then or the router is now. In 0.6.0 any one packet that the router had missed did so.
[One tunnel can still be late](set-back-clock-delays-a-moved-friend.md) between two routers that are both in the mesh.

**Test.** These fail without the fix: `tunnel.TestNoClockKeepsARouterOutOfTheMesh`, `tunnel.TestAClockThatWasSetRightCostsNothingAtTheNextStart`, `tunnel.TestSettingTheWaitersClockRightEndsTheWait`,
`daemon.TestAFriendAtANewAddressGetsThroughToARouterWhoseClockWasSetRight` and `daemon.TestAStepOfTheClockIsStoredBeforeThePowerCanFail`.
