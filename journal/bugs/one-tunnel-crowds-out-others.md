# one-tunnel-crowds-out-others

State: not shown. Rank 3. Harm: availability.

In about one draw of 25, one tunnel takes 86% of a shared uplink from the others.

**Found by.** A review of the journal and the history, by a model, which found it in commit a301024c but on no list of bugs.

**How it is hidden.** That commit let the test of fair shares fail for one draw in 18.

**Why no test shows it.** Nobody has tried to write one yet.
