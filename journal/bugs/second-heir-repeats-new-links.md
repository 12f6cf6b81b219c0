# second-heir-repeats-new-links

State: fixed. Rank 3. Harm: exposure.

Two routers that replaced a block's links without hearing of each other made the same new links if they did so in the same 1.3 s.

**Found by.** The fix for [new-links-repeat-the-seized-ones](new-links-repeat-the-seized-ones.md), by a model.

**How it showed.** After the recipe for a seizure was followed twice in one day, the new links could be the ones on the seized router. Two heirs that started from one count drew the same leap one time in eight. If the later one drew the shorter leap, its next plain rekey went to the seized links. An old disk always made the links that it had missed.

**Cause.** Links must come back from paper, so they derive from a count that the mesh can tell, and a router cannot know a count that no friend has.

**Fix.** Every renewal [leaps to the tick of its claim](../claims-by-the-clock.md), and its links also derive from a salt: 24 bits of that claim's hash, which are higher for the claim that wins. Three notices tell the salt byte by byte, so paper finds the winner's links, and a backup finds what was revoked under each rival's. A plain rekey refuses to leave this router's own links for those of a rival that knew nothing of them, and asks for `--new-links`.

**Tried and failed.** A range of counts for each day left heirs of one day, and old disks. The tick alone left renewals of one tick.

**Elsewhere.** Routers whose clocks are behind the newest claim draw a tick, and the salt tells those apart too. Two renewals with one count agree one time in 16 million.

**Cost.** A renewal gives up to 10 notices for each block, and finding a salt takes 768 key operations. `state.json` has version 7, and backups have version 6. Earlier releases recover other links from paper.

**Test.** `home.TestTwoHeirsOfOneMomentNeverMakeTheSameLinks`, `home.TestHeirsThatRenewInTurnNeverMakeTheSameLinks` and `home.TestAPlainRekeyNeverGoesToLinksThatARivalMadeUnseen`.
