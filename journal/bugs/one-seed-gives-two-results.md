# one-seed-gives-two-results

State: not shown. Rank 3. Harm: checks.

`wick-lab sim workloads/crowd-300.json.gz --ideal --cores 2` gave another journal in 2 of 12 runs, although one seed should give one result.

**Found by.** The comparison of records before and after [the split of a stream](../parts-of-a-stream.md). Each side had one such run in six, and both had the same journal.

**How it showed.** The journals first differ at 92 s, by two packets. In the end 1,807 of the crowd's pages failed in place of 1,824. Six other simulations never differed, in two or four runs each.

**Cause.** It is not traced, and no quick test shows it. The best lead is `flow.putIdleToSleep`, which stops after 2,048 flows in a map's order, and does so once in this run. A sleep is meant to change nothing.

**The try.** With those flows in rising order, in falling order, and with no sleep at all, one run each gave the usual journal. That neither confirms the lead nor rules it out.
