# revoked-download-trickles-on

State: not shown. Rank 2. Harm: exposure.

On overloaded links, a download went on receiving a few bytes for 47 s after its link was revoked.

**Found by.** The audit's plan `rough` with seed 4410982, at 6606f9f8, in one of 108 cases of its check **revoked**. Its routers waited 4.4 times as long as they ran.

**Cause.** It is not traced. The answer began 17 s before the revocation, and only 17 kB of its 1 MiB ever arrived. So those had probably left the holder before, and were waiting at a full link, with the reset behind them.

**The try.** The plan was played once, and the case has not been set up by itself.
