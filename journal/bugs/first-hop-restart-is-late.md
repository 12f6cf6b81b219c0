# first-hop-restart-is-late

State: not shown. Rank 2. Harm: availability.

With `first_hop_friends`, one allowed friend dead and another slow, a page took over 30 s after a restart in 7 of 60 meshes.

**Found by.** A review of the journal and the history, by a model, which found it in [a check of 0.7](../check-of-0.7.md) but on no list of bugs.

**Why no test shows it.** Nobody has tried to write one yet.
