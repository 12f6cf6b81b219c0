# set-back-clock-delays-a-moved-friend

State: open. Rank 3. Harm: availability.

A friend who dials you from a new address, and whom you cannot reach yourself, waits as long as its clock has fallen behind yours since your last tunnel. If either of you needs that tunnel to reach the mesh, the wait is a minute at most.

**Found by.** A model, as the price of the fix for [replayed-hello-draws-an-answer](replayed-hello-draws-an-answer.md).

**Cause.** A router answers a stale hello only at an address of the friend's. A hello from a clock that has lost time is just what a recording would be.

**Fix.** None is possible, unless recordings are answered again: the router has the same inputs in both cases. A clock that is always wrong by the same amount costs nothing.
Nor does one that has lost under 30 s or over a year, or is behind its own last run. A common friend who passes the new address on ends the wait too.

**Tried and failed.** A longest wait for everybody was not built. Whoever has recorded that much dialling could play it back, and would be answered. So [only a router that is cut off has one](clock-locks-out-a-moved-friend.md).

**Test.** `tunnel.TestAClockThatWasSetBackDelaysNoTunnel`, which is expected to fail. `tunnel.TestAFriendWithAWrongClockGetsATunnel` shows that the wait ends.
