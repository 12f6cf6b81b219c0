# one-seed-gives-two-results

State: fixed. Rank 3. Harm: checks.

`wick-lab sim workloads/crowd-300.json.gz --ideal --cores 2` gave another journal in 2 of 12 runs, although one seed should give one result.

**Found by.** The comparison of records before and after [the split of a stream](../parts-of-a-stream.md). Each side had one such run in six, and both had the same journal.

**How it showed.** The journals first differ at 92 s, by two packets. In the end 1,807 of the crowd's pages failed in place of 1,824. Six other simulations never differed, in two or four runs each.

**Cause.** `flow.putIdleToSleep` stopped after 2,048 flows in a map's order, and did so once in this run. That order decided which links stayed crowded, and so whether its timer was set again.
A sleep changes nothing, but a timer that wakes a router does. Each row is a run of `small.json` with ideal links.

| Variant | Journal |
| --- | --- |
| No link counts as crowded | A |
| Every link does, and every idle flow sleeps | B |
| The same, and a flow keeps all of its state while it sleeps | B |
| The same timers, but no flow sleeps | B |

**Wrong guesses.** We had suspected the sleep itself. With those flows in rising order, in falling order, and with no sleep at all, one run each gave the usual journal, as five runs in six did anyway. We then suspected the state that a sleeping flow forgets.

**Fix.** A look goes through each link's flows in the order of their labels, and resumes where it stopped. A look at fewer than 2,048 idle flows does just what it did before.

**Tried and failed.** Listing the idle flows of all links first, and sorting those, kept a router with 100,000 idle flows busy for 171 to 183 ms at a time.

**Cost.** These are three runs each, on crowded cores, with 100,000 flows. In the first run with the fix, the two figures were 140 and 377 ms.

| Longest turn | Before | With the fix, in the other two runs |
| --- | --- | --- |
| All are idle | 16 to 18 ms | 19 and 23 ms |
| None is | 32 to 37 ms | 49 and 50 ms |

**Elsewhere.** A tool listed all 22 loops over maps in the core and the simulator, by their types. We read each, and the others sort first or do not depend on their order.

**Not shown.** The run that differed takes minutes, and differed once in six, so it was not repeated often enough to confirm that it had no other cause.

**Test.** `flow.TestTheSameFlowsSleepFirstInEveryRun`, which fails without the fix.
