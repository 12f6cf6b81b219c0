# one-leg-keeps-lossy-allowed-friend

State: fixed. Rank 2. Harm: availability.

With `--legs 1` and two `first_hop_friends`, a site stayed on the friend whose link lost three packets in four.

**Found by.** An independent test of the fixes to routing, by a model.

**How it showed.** Up to 13 of 16 pages took over 30 s or failed, beside a perfect allowed link.

**Cause.** When no allowed friend was feasible for a herald, the leg started at the first one in the list that was up, whatever its link.

**Fix.** The same as for [one-leg-leaves-by-forbidden-friend](one-leg-leaves-by-forbidden-friend.md). The block has a guard, whose leg leaves a lossy friend.

**Cost.** None of its own.

**Test.** `node.TestEveryLegStartsAtAFeasibleAllowedFriendAndLeavesALossyOne`, which fails without the fix. The finder's script passed three runs of three, and once without its trigger.
