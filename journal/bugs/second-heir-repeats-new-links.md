# second-heir-repeats-new-links

State: open. Rank 3. Harm: exposure.

Two routers that replace a block's links without hearing of each other make the same new links if they do so in the same 1.3 s, by their own clocks. For a router that takes the block over and the one that it replaces, that moment is 20 s later at the second. If one of them is seized, run `wick rekey --new-links` once more.

**Found by.** The fix for [new-links-repeat-the-seized-ones](new-links-repeat-the-seized-ones.md), by a model.

**How it showed.** After the recipe for a seizure was followed twice in one day, the new links could be the ones on the seized router. Two heirs that started from one count drew the same leap one time in eight. If the later one drew the shorter leap, its next plain rekey went to the seized links. An old disk always made the links that it had missed.

**Cause.** Links must come back from paper, so they derive from a count that the mesh can tell, and a router cannot know a count that no friend has.

**Fix.** In part. Every renewal now [leaps to the tick of its claim](../claims-by-the-clock.md), which changes every 1.3 s. So a later renewal has other links, and ranks above the earlier one. A plain rekey refuses to leave this router's own links for those of a rival that knew nothing of them, and asks for `--new-links`.

Renewals of one tick still have one count. The entry was marked as fixed for a time, with a test whose heirs were at least 2 s apart.

**Tried and failed.** A range of counts for each day left heirs of one day, and old disks. A random salt, stored in a notice, was ruled out by reading: a backup could not then find the revocations that were made under links which it has missed. A random step within the tick was ruled out too: a count has 31 bits, of which the clock takes 30, and a wider one changes the state, the backups and the search from paper.

**Elsewhere.** Routers whose clocks are behind the newest claim draw a tick, and two of them draw the same one time in 4,096. That stays open [with the other effects of a wrong clock](rekey-loses-to-rival-of-same-day.md).

**Cost.** A renewal gives up to 7 notices for each block. From then on its backups have version 4, which 0.3.1 refuses, and 0.3.1 recovers other links from paper. A renewal no longer ends the links of a rival's unseen renewal, unless 0.3.1 made that, and relies on its claim to win.

**Test.** `home.TestTwoHeirsOfOneMomentNeverMakeTheSameLinks` is expected to fail. `home.TestHeirsThatRenewInTurnNeverMakeTheSameLinks`, `home.TestAnOldDiskNeverRepeatsLinksThatItsFriendsHaveMissed`, `home.TestHeirsWhoseClocksAreBehindSeldomMakeTheSameLinks` and `home.TestAPlainRekeyNeverGoesToLinksThatARivalMadeUnseen` fail without the fix. On real routers, two heirs renewed 24 blocks within a minute, and made no link twice. Before the fix they made 5.
