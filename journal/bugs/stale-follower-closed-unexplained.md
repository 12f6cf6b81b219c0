# stale-follower-closed-unexplained

State: not shown. Rank 3. Harm: wrong answer.

Two reports, of a second router's old files and of early refusals, were closed with no cause found.

**Found by.** A review of the journal and the history, by a model, which found it in [the first](follower-43s-stale.md) and [the second](early-refusals.md) but on no list of bugs.

**Why no test shows it.** It was noted for 0.7.0, and nobody has tried it since the changes to second routers and old disks.
