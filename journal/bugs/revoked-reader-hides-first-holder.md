# revoked-reader-hides-first-holder

State: fixed. Rank 1. Harm: availability.

At a site with a follower, revoked readers who kept trying made good readers wait up to 45 s, or fail.

**Found by.** An independent test of the core, by a model.

**How it showed.** With six former readers polling once a second, 9 of 30 pages by a good link failed.

**Cause.** No holder replies to a revoked link, and the herald counted that as a failure of each holder. Only a reply cleared it. The follower kept replying, and the first holder was never picked again.

**Fix.** A hello that fails at two seats counts against neither, unless a third replies to it.

**Tried and failed.** Counting a failure only once another seat had replied broke the test that a holder who has just failed is passed over at once. Excusing only closed flows changed little, with 1 of 30 pages failed and 7 late: a guard reports a refusal as waiting, on purpose.

**Elsewhere.** See [retired-holder-hides-first-holder](retired-holder-hides-first-holder.md).

**Cost.** A herald of 0.3.1 still has the fault, so it fades as the mesh upgrades.

**Test.** `door.TestHellosThatEveryHolderRefusesKeepNoHolderFromItsReaders`, which fails without the fix. In the finder's script the slowest page now took 0.8 s. It also passed without its trigger.
