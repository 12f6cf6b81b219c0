# old-disk-waits-for-every-follower

State: open. Rank 3. Harm: availability.

If a first router's disk is put back while all its second routers are away, readers can be refused until every one of those is back, or you run `wick confirm`.

**Found by.** The audit's plan `merges` on a fresh seed, 573364221, with 4 of 500 readings refused. The audit had been excusing any failure in the 15 s after a follower's return, which hid the rest.

**Cause.** The absent follower may have later files than the one that has returned, so the first holder vouches for neither. That is the price of serving no old file.

**Tried and failed.** A slow first meeting was suspected. With one follower, that took 0.6 to 1.4 s in 24 runs in virtual time.

**Test.** `e2e.TestASiteOnAnOldDiskIsUpOnceOneFollowerIsBack`, which is expected to fail. The audit now names this bug, and only for refusals.
