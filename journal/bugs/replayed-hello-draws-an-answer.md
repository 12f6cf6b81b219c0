# replayed-hello-draws-an-answer

State: fixed. Rank 3. Harm: exposure.

Somebody who recorded the packets with which a friend dials a router that is off could send one to that router later, and got one answer, which showed that the router is at that address.

**Found by.** The project's own notes on an earlier release.

**How it showed.** Any hello that was ever recorded, also one that renewed a session, drew an answer after each restart of its receiver.

**Cause.** A router forgot which hellos it had seen, and could not tell the age of one that it had missed.

**Fix.** A router stores the counters of each friend's last 64 runs. A counter's upper bits are now also a date, by the sender's clock plus a secret amount for each friend.
At each handshake the receiver notes how far those dates lead its own clock, and stores that. A hello that is then over 30 s old, or from before the receiver's start,
is answered only if it comes from an address that the friend has had or named. While such hellos keep coming, the limit stays where it was at the first. A slow clock passes it in time, and no recording does.

**Tried and failed.** Three designs were considered and not built.
A true time in the hello locks out a friend whose clock is always wrong, and shows each friend that error. Agreed time leaps when witnesses first answer, which shows the error too, and a router with no tunnel has none.
A window of two minutes alone still answers what was recorded just before a start.

**What is left.** [Some recordings are still answered](undated-hello-draws-an-answer.md), and [a clock that was set back can delay a friend who has moved](set-back-clock-delays-a-moved-friend.md).

**Elsewhere.** Other small signs have been argued, and neither shown nor measured: a standby sees which heralds are polled, a reader can set off tests that show a block to the standby, and a router that delays every answer shrinks the padding to its secret part.

**Cost.** No byte on the wire. A friend at a new address waits up to 3 s more for a router that has just started. `addresses.json` also has the address from which each friend last came.
A friend can see that your clock has been stepped, and by how much.

**Test.** `tunnel.TestARestartedRouterAnswersNoHelloFromWhileItWasOff` failed before. `tunnel.TestAPatientReplayAtTheRecordedPaceDrawsNoAnswer` plays back an hour, and `tunnel.TestAFriendWithAWrongClockGetsATunnel` moves either clock in nine ways.
`tunnel.TestARestartedRouterAnswersNoHelloThatItHadSeen` and `daemon.TestARestartedRouterIgnoresARecordedHello` test the counters, and `daemon.TestARestartedRouterIgnoresAHelloFromWhileItWasOff` the stored dates.
