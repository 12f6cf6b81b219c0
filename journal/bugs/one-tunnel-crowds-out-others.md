# one-tunnel-crowds-out-others

State: fixed. Rank 3. Harm: availability.

In about one draw of 25, one tunnel took 86% of a shared uplink from the others.

**Found by.** A review of the journal and the history, by a model, which found it in commit a301024c but on no list of bugs. That commit had let the test of fair shares fail for one draw in 18.

**Cause.** Each tunnel found its own rate. One that began while the others kept a queue took that queue for its path's delay, and so never gave way.

**Fix.** [One pacer for all tunnels](../one-pacer.md), in which they take turns. That journal entry has the price.

**Test.** `tunnel.TestTunnelsShareOneUplink` now allows no draw to fail, and wants each tunnel to get half of a fair share, where it wanted a quarter.
