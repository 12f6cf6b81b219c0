# replayed-hello-draws-an-answer

State: open. Rank 3. Harm: exposure.

Somebody who records the packets with which a friend dials a router that is off can send one to that router later, and gets one answer, which shows that the router is at that address. That ends when the router hears from the friend again, unless the friend has restarted first.

**Found by.** The project's own notes on an earlier release.

**How it showed.** Any hello that was ever recorded, also one that renewed a session, drew an answer after each restart of its receiver.

**Cause.** A router forgot which hellos it had seen, and tunnels trust no clock.

**Fix.** In part. A router stores the counters of each friend's last 64 runs, when the tunnel comes up and when it stops. The hellos that renew a session name the receiver's run, so they are void after its restart and need not be stored.

**Tried and failed.** A hello that the router has missed is just what a friend who has moved would send, so nothing that the router could store tells them apart. A time in the hello was not built. It locks out a friend whose clock is wrong, or who runs 0.3.1,
and somebody who passes a hello on at once would still be answered.

**Elsewhere.** Also left are the hellos from over 64 of a friend's restarts ago, those since the last storing if the router crashes, and all from before an upgrade from 0.3.1.
Other small signs have been argued, and neither shown nor measured: a standby sees which heralds are polled, a reader can set off tests that show a block to the standby, and a router that delays every answer shrinks the padding to its secret part.

**Cost.** `addresses.json` is written when a tunnel comes up, and shows how often each friend has restarted, but not when.

**Test.** `tunnel.TestARestartedRouterAnswersNoHelloThatItHadSeen` and `daemon.TestARestartedRouterIgnoresARecordedHello`. `tunnel.TestARestartedRouterAnswersNoHelloFromWhileItWasOff` shows what is left, and is expected to fail.
