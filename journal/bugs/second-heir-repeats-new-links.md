# second-heir-repeats-new-links

State: fixed. Rank 2. Harm: exposure.

If you followed the recipe for a seizure twice in one day, the second time beside a friend who had missed the first, the new links could be the ones on the seized router. So they could if you replaced the links on an old disk, beside a friend who had missed the last replacement.

**Found by.** The fix for [new-links-repeat-the-seized-ones](new-links-repeat-the-seized-ones.md), by a model.

**How it showed.** Two heirs that started from one count drew the same leap one time in eight. If the later one drew the shorter leap, its next plain rekey went to the seized links. An old disk always made the links that it had missed.

**Cause.** Links must come back from paper, so they derive from a count that the mesh can tell, and a router cannot know a count that no friend has.

**Fix.** Every renewal now [leaps to the tick of its claim](../claims-by-the-clock.md), which changes every 1.3 s. So a later renewal has other links, and ranks above the earlier one. A plain rekey refuses to leave this router's own links for those of a rival that knew nothing of them, and asks for `--new-links`.

**Tried and failed.** A range of counts for each day left heirs of one day, and old disks. A random salt, stored in a notice, was ruled out by reading: a backup could not then find the revocations that were made under links which it has missed.

**Elsewhere.** Routers whose clocks are behind the newest claim draw a tick, and two of them draw the same one time in 4,096. That stays open [with the other effects of a wrong clock](rekey-loses-to-rival-of-same-day.md).

**Cost.** A renewal gives up to 7 notices for each block. From then on its backups have version 4, which 0.3.1 refuses, and 0.3.1 recovers other links from paper. A renewal no longer ends the links of a rival's unseen renewal, unless 0.3.1 made that, and relies on its claim to win.

**Test.** `home.TestHeirsNeverMakeTheSameLinks`, `home.TestAnOldDiskNeverRepeatsLinksThatItsFriendsHaveMissed`, `home.TestHeirsWhoseClocksAreBehindSeldomMakeTheSameLinks` and `home.TestAPlainRekeyNeverGoesToLinksThatARivalMadeUnseen` fail without the fix. On real routers, two heirs renewed 24 blocks within a minute, and made no link twice. Before the fix they made 5.
