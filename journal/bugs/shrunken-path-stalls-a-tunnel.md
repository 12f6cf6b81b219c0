# shrunken-path-stalls-a-tunnel

State: fixed. Rank 1. Harm: crash or hang.

If a line began to drop large packets just after it had lost some others, its tunnel stayed up and carried nothing more.

**Found by.** A run of CI, in `homenet.TestSmallestPathMTUs`. That then stalled in 1 of 60 runs on a busy machine, and in none of 40 at f66920cf, which has the same code for this.

**Cause.** A payload counted as a sign of a smaller path only if nothing as large had passed since it was *first* sent. One that had been lost for another reason never did. The oldest payloads are repeated first, so at the least rate such ones took every turn. In virtual time one had been lost 121 times. The real stalls left no record of the tunnel's state, so that they had this cause is inferred.

**Fix.** Each payload counts its losses since the last large packet passed.

**Cost.** One byte for each payload.

**Tried and failed.** A first test, with 2 to 10 ms of loss on 100 Mbit/s, did not show it in 60 seeds. A sweep over rates, delays and spells of loss failed 78 of 162 cases before the fix, and none after.

**Test.** `tunnel.TestAPathThatShrinksIsNoticedThoughOlderPayloadsWereLostBefore`.
