# keyless-owner-floods-its-own-leg

State: open. Rank 1. Harm: availability.

When an owner of hundreds of sites returns on an empty disk, its pages can take over a minute under a light load.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**How it showed.** An owner of 300 sites, on lines of 3 Mbit/s, was restored from a backup. It sent 13,600 hellos in 80 s, and in two runs 10 and 3 of 160 pages took over 30 s. After a plain restart it sent none, and no page was late.

**Cause.** Each block that lacks the present slot's keys looks for another holder after about 2 s (`block.fetchKeys`), even if it knows of none. Every search comes back down the owner's own leg, and nothing bounds them together.

**What to try.** One pace for all of a router's searches, which gives way to pages. From reading, the burst also shows the owner's entry which sites belong together. No fix has been tried.

**Test.** `node.TestABigOwnerServesALightLoadAfterLosingItsSlotKeys` is expected to fail. A page takes 54 s there. With its keys, the same owner passes.
