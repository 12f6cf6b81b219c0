# replayed-hello-draws-an-answer

State: open. Rank 3. Harm: exposure.

Somebody who has recorded a friend's first packet can send it to a router that has restarted, and gets one answer, which shows that the router is at that address.

**Found by.** The project's own notes on an earlier release.

**Cause.** A router forgets which hellos it has seen, and tunnels trust no clock.

**Elsewhere.** Other small signs have been argued, and neither shown nor measured: a standby sees which heralds are polled, a reader can set off tests that show a block to the standby, and a router that delays every answer shrinks the padding to its secret part.

**What to try.** Store each friend's last incarnations and counters. An old disk would still answer once.

**Test.** `tunnel.TestARestartedRouterAnswersNoRecordedHello`, which is expected to fail.
