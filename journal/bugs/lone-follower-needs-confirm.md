# lone-follower-needs-confirm

State: not shown. Rank 2. Harm: availability.

A site whose second router is alone can be down until `wick confirm`, if most of its arbiters have left or the first router's disk was full.

**Found by.** A review of the journal and the history, by a model, which found it in [the tests of arbiters](../arbiters-tested.md) but on no list of bugs.

**Why no test shows it.** It was noted for 0.7.0, and nobody has tried it since the changes to second routers and old disks.
