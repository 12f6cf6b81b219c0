# replayed-hello-draws-an-answer

State: open. Rank 3. Harm: exposure.

Somebody who has recorded a friend's first packet can send it to a router that has restarted, and gets one answer, which shows that the router is at that address.

**Found by.** The project's own notes on an earlier release.

**Cause.** A router forgets which hellos it has seen, and tunnels trust no clock.

**Elsewhere.** Other small signs have been argued, and neither shown nor measured: a standby sees which heralds are polled, a reader can set off tests that show a block to the standby, and a router that delays every answer shrinks the padding to its secret part.

**Tried and failed.** Neither of two ways was built. Storing each friend's counters stops only the hellos that the router has seen. Its friends go on dialling while it is off, and to a router without a clock, one of those is just what a friend who has moved would send.
A time in the hello stops them all, and locks out a friend whose clock is wrong, or who runs 0.3.1.

**Test.** `tunnel.TestARestartedRouterAnswersNoRecordedHello`, which is expected to fail.
