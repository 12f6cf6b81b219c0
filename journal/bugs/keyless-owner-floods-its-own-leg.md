# keyless-owner-floods-its-own-leg

State: fixed. Rank 1. Harm: availability.

When an owner of hundreds of sites returns on an empty disk, its pages can take over a minute under a light load.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**How it showed.** An owner of 300 sites, on lines of 3 Mbit/s, was restored from a backup. It sent 13,600 hellos in 80 s, and in two runs 10 and 3 of 160 pages took over 30 s. After a plain restart it sent none, and no page was late.

**Cause.** Each block that lacks the present slot's keys looks for another holder after about 2 s (`block.fetchKeys`), even if it knows of none. Every search comes back down the owner's own leg, and nothing bounds them together.

**Did it link the sites?** Not at the entry, since a router's calls to its own blocks go by its guard, which knows them already. But once the flood had filled the leg, hellos were lost, and their retries went by a standby guard.
That door then had the names of the owner's blocks from one guest. The test shows this on a line of 1 Mbit/s, and not on one of 20.

**Fix.** A router runs one search at a time, and rests after each that finds nobody, for twice as long each time and at most about an hour. A success ends the rest. A follower knows of another holder, so its searches need not wait for the rest.
Each hello of a search counts as a first try, so it goes by the guard that has the tethers, and casts no doubt on a relay.

| An owner of 100 blocks, in the five minutes after its return | Hellos | Standby guards that were asked for its blocks |
| --- | --- | --- |
| Before | 8,594 | 1 |
| After | 112 | 0 |

**A mistake on the way.** The first version did not look at a block's need again when its turn came, so a router whose lock had come back still searched. `node.TestAHolderWhoseLockHasComeBackSearchesForNoKeys` shows that.

**Not built.** To search only where another holder is known. A router that was restored from a backup cannot tell whether the one that made the backup still runs, so that is just the case in which it would search.

**Cost.** A second router from a backup gets its keys one site after another, and later if its first router was off when it began. Its first pages take two round trips until then.

**Test.** `node.TestAnOwnerWithoutSlotKeysSearchesAsLittleForManyBlocksAsForOne`, `node.TestABigOwnerServesALightLoadAfterLosingItsSlotKeys` and `node.TestASecondHolderOfManyBlocksBorrowsTheKeysOfAll`.
