# old-disk-remainders

State: not shown. Rank 2. Harm: wrong answer.

Beside an old disk, readers may still get two versions if the arbiters are newer than that disk, or if a notice between second routers is cut off or late.

**Found by.** A review of the journal and the history, by a model, which found it in the entries on [former arbiters](old-disk-counts-old-arbiters.md), [an outrun second router](old-disk-frees-an-outrun-follower.md) and [two second routers](one-of-two-followers-goes-back.md) but on no list of bugs.

**Why no test shows it.** It was noted for 0.7.0, and nobody has tried it since the changes to second routers and old disks.
