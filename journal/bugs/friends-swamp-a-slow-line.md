# friends-swamp-a-slow-line

State: open. Rank 2. Harm: crash or hang.

When eight friends all send at once into a line of 64 or 128 kbit/s, they take one another's tunnels down.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** On the simulated line the first tunnel goes down after 10 s.

**Cause.** Not traced. Eight tunnels at the least rate already send eight times what the line carries.

**Tried and failed.** A least rate of 16 kbit/s [did not help](../stalls.md#slow-lines). Nothing new was tried.

**Test.** `tunnel.TestFriendsWhoAllSendIntoASlowLineStayUp`, which is expected to fail.
