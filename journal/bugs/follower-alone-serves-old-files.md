# follower-alone-serves-old-files

State: open. Rank 1. Harm: wrong answer.

A follower that serves alone cannot know of a change that the first holder made in about its last 20 seconds, or while it was cut off from the follower's part of the mesh. Nor can it tell that its whole file system was put back from a snapshot. Nor does a first holder of 0.3.1 tell it of any. One that has just started also serves alone if it cannot reach the others for 5 seconds. Readers then get the files from before, and nothing tells them.

**Found by.** The audit, in its plan `followers`.

**How it showed.** At first a follower served whatever it had when no better holder was within reach, even after weeks away. One starved run of that plan had 5 old readings in 3,118.

**Cause.** Nothing but another holder could tell a follower that the site had changed.

**Fix.** The mesh now keeps a number below which a copy is out of date, and such a follower leaves readers waiting. One that has the latest list but lags keeps back the files that differ. [The design](../floors.md) has the options.
The first two cases cannot be mended while followers serve alone at all, as that entry [shows](../floors.md#what-no-fix-can-do). The snapshot could be, by a claim in the mesh for every change, which that entry turns down. So it could by a claim whenever a follower leaves, but that would show observers the moment at which a router of this site goes off. A first holder of 0.3.1 gives no such number, and a follower of 0.3.1 reads none.

**Elsewhere.** After a split heals, the follower serves what it has for about a second, until it has found the first holder. A first holder that is set back still serves while no follower with the later files is up, unless [the floor shows its files to be old](old-first-holder-serves-below-the-floor.md).
A follower hears of a change up to 6 s late, and of the first holder's end up to 2 s early, so by arithmetic a file that it was still copying may be 28 s old. [One that was cut off itself](cut-off-follower-serves-replaced-file.md) now keeps that back.

In one run of the audit's plan `upgrade-followers`, four routers restarted and three were lost within 6 s. Most readers then waited 3 to 5 s for the first holder, and a follower that had just restarted missed it too, and served files that had been replaced 8 s earlier. A longer search would only move that limit, and delay every return.

**Cost.** A site is down while its only holder that is up is out of date, until that one's member runs `wick confirm`.

**Test.** `holders.TestAFollowerThatNoSignpostReachesServesNoOldFile`, which is expected to fail. `holders.TestAFollowerThatReturnsAloneServesNoOldFile` failed before the fix. The other tests in its file,
and `e2e.TestAFollowerThatHasMissedAChangeServesOnlyIfItsMemberSaysSo`, cover the rest of the mended part. The audit's check **in-step** no longer excuses such a follower.
