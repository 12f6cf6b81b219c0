# stale-follower-closed-unexplained

State: not shown. Rank 3. Harm: wrong answer.

Two reports, of a second router's old files and of early refusals, were closed with no cause found.

**Found by.** A review of the journal and the history, by a model, which found it in [the first](follower-43s-stale.md) and [the second](early-refusals.md) but on no list of bugs.

**Why no test shows it.** Both records are lost, and these tries showed neither. Each was played once, on routers that waited about four times as long as they ran.

| Try | Cases | Breaches |
| --- | --- | --- |
| The audit's plans `followers` and `upgrade-followers` with seed 9, and `disks` with seed 1 | 6,496 requests for files | 0 |
| The plan `inboxes` with seed 1, which filled three disks | 546 parcels | 0 |
| The model of second routers, from seed 77,000,000 | 4,100 stories | 0 |

The first report is from before [the rule for publishing](../publishing-a-change.md). Under that, an edit that a second router lacks for 43 s is shown to nobody, or that router is stopped.
