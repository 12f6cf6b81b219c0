# lab-calls-a-missing-claim-a-wrong-one

State: fixed. Rank 3. Harm: checks.

When starved routers never finished starting, the lab said that hundreds of them had "named or used another claim than the best". None had.

**Found by.** A run of `hot-split-1`, with 600 real routers of 0.6.0 on four cores, which counted 489.

**The try.** It was played twice with 0.6.0, on cores that other work shared at a low priority.

| Cores | Ready | Disagreements | Scored fetches that failed |
| --- | --- | --- | --- |
| 4 | After 156 s | 0 | 0 of 3,806 |
| 3 | Never | 593 | All 3,806 |

**Cause.** In the second run, 599 routers gave a census, and each lacked between 321 and 356 of the 600 claims. They had 536 different sets of claims, and just 536 different sets of gaps, so no two with the same gaps differed in a claim.
The workload has no rival claims, so each block only ever had one. No router could ask for all blocks at any time before the load, and no fetch was answered. All were still catching up, and the lab counted every router outside the commonest set.

**Fix.** That still breaks the promise of agreement within a minute, and still counts. The message now tells fetches under a wrong claim from claims that are only held, and says how many routers lack some.

**Elsewhere.** Those routers made no headway in nine minutes, and the kernel dropped 58% of their packets. That is [collapse-when-starved](collapse-when-starved.md).

**Test.** The case "a router is still catching up" in `lab/report`.
