# follower-alone-serves-old-files

State: limit. Rank 1. Harm: wrong answer.

A second router that serves alone has the last *published* files, and cannot know of an edit that no reader has seen, as one made while the first router was off.

**Found by.** The audit, in its plan `followers`.

**How it showed.** At first a follower served whatever it had when no better holder was within reach, even after weeks away. One starved run of that plan had 5 old readings in 3,118.

**Cause.** Nothing but another holder could tell a follower that the site had changed.

**Fix.** The first holder puts [a signpost](../holders-that-merge.md) in the mesh when a follower misses a change, and that follower leaves readers waiting. [Floors](../floors.md) did the same before.
A follower learns of its own snapshot from [its friends' sealed pages](../sealed-copies.md#noticing-a-snapshot), and waits up to 15 seconds for those before it serves alone.

[Arbiters](../arbiters.md) have since removed splits from this entry, at every size of mesh. An unnoticed snapshot has [its own entry](old-disk-thinks-follower-is-shut-out.md).

**An attempt to refute this.** Snapshots were first part of the limit, since only a claim in the mesh for every change seemed to catch them. A second model refuted that by the sealed copies. It found no way round the rest: a follower gets the same packets from a first holder that is dead and from one that is cut off and editing, so it must [serve in both cases or in neither](../floors.md#what-no-fix-can-do).

**Tried and failed.** A lease was built, under which a follower serves only while it is meeting its first holder. Of the first 22 tests of package `holders`, 8 failed, and the run then hung. No site would outlast its first router, which is all that a second router is for.

**Why nothing less will do.** Let a follower serve at any time at which it has not heard from its first holder for 15 s. Now take the same history, but let the member edit the folder just after the last word, with her router off. No packet anywhere differs, so the follower serves again, and its file is older than promised.
So every design that serves while the first router is off can give such a page. What a design can ensure is that no reader has seen the later one. Across a split that needs one side to give up, and arbiters say which.

**A second attempt.** A third model looked for a price that removes the rest. A follower could ask its arbiters for the signpost, and so not depend on those in between. But an arbiter can deny it as well, and would learn which record a follower cares for.
The mirror's question to the first holder stays, since "may be out of date" is just what a lone follower knows. So does the audit's excuse, which covers only a version that was replaced under 20 s before.

**A third attempt.** A fourth model found no way round an edit that no reader has seen: the two pasts leave the same packets. It did refute half of the second attempt.
Neither holder need ask for a record. Each could reconcile its whole directory with most arbiters, over a channel that their doors' keys protect. An arbiter then learns no record of interest, and a router in between can only stop the follower.
So withholding on the way has a price and is no impossibility: up to 15 flows from each holder just when the other goes away, which would mark both to those doors. That was argued, and not built.
What stands is a hostile arbiter. Two majorities may share only that one, and doors cost nothing, so no larger quorum bounds their share. An honest arbiter [on an old disk](arbiter-on-an-old-disk-votes.md) does the same, if nothing shows that the disk is old.

**Withheld news is no longer part of this.** [Arbiters now answer](../arbiters-that-answer.md), so a router in between can only stop a follower. What stands is an edit that no reader has seen, and [an arbiter that lies](lying-arbiter-frees-a-follower.md), which has its own entry.

**A fourth attempt, and the argument as it stands.** A fifth model sought a fix for the edit that no reader has seen, and found none.

1. The promises have a follower serve while its first router is off. Take a run in which it does, and gives the page P at some time.
2. Take the same run, but have the member save Q over P a minute earlier, on the computer whose router is off or cut off. No byte leaves that computer in either run.
3. The follower's disk, clock and packets are the same in both, so it gives P in the second too.

So only the second step can be attacked, and these ways do not.

| Way | Why it fails |
| --- | --- |
| Make the folder read-only while the router is off | A router that is killed or cut off cannot do that first. It would also keep a writer from her own files |
| Have another program watch the folder | That is the router again, and can be off or cut off too |
| Mark each answer of a lone follower | The reader still gets P |
| Let a follower serve alone only after an orderly stop | The edit can follow that stop |

In both runs every reader has had P throughout, and wick has told nobody that Q is published. So no confirmed write is lost and no reader sees the site go back. What is broken is the 15 s for copying, counted from a save that no router has seen.

**A review of that argument.** A sixth model, which had not written it, tried to refute it and could not.

| Attack | Why it fails |
| --- | --- |
| The first step: a follower need not serve alone | That is the lease above, which was built. The promise that a folder stays up while any of its routers does would go |
| A follower could stop some time after the last word | The edit can come a second after that word, so any time over 15 s has the same case, and a shorter one is that lease |
| An orderly stop could lock the folder, and a crash could stop the follower | A follower is there for crashes and cut lines. Editors also replace files whatever their mode |
| A node with an old disk must catch up before it answers | The follower's disk is not old: it has all that any router has stored, or has told a reader or the member. If it was put back, it waits |
| The first router is running, but cut off | It then shows the edit to nobody, on its own side too, and the status says that the follower holds it back |

Every edit that a reader or a status has confirmed is covered by [the rule for publishing](../publishing-a-change.md), so this part is a limit.
A seventh model, which had written neither the argument nor that review, failed to refute it too.

**Parts that a price has removed.** [A stop](stop-loses-the-last-edit.md), [a signpost that no friend had](unsaved-signpost-publishes-an-edit.md) and [a first holder that is dark](follower-serves-where-its-first-is-dark.md).

**Elsewhere.** After a split heals, the follower serves what it has for about a second, until it has found the first holder.

In one run of the audit's plan `upgrade-followers` on 0.4.0, four routers restarted and three were lost within 6 s. Most readers then waited 3 to 5 s for the first holder, and a follower that had just restarted missed it too, and served files that had been replaced 8 s earlier. A longer search would only move that limit, and delay every return.

A fault script on a folder's history found 29 answers and mirrored files that were 56 to 77 s old, although their first holder had run for 21 s without a lasting fault. Two replays of its faults, with tracing, gave 17 and 30 such breaches. The edits were made while that holder was cut off. After a restart it needed 16 s to catch up, as did the follower, while routers around them kept failing. It was then stopped after 4.8 s, and a signpost is due after 6. The follower found nobody, and served alone.
In two more replays the first holder got round the cut by its spare port, posted in time, and nothing was old. To post at once after each return was not built. It would move the limit by 6 s, and tie a new record in the mesh to the moment at which the owner comes online.

A mirror [is now told](mirror-is-up-to-date-on-a-followers-word.md) when the first holder could not be asked. A browser is not. That script also edits the folder while its router is killed for up to 50 s, and allows 40 s, so a run can still fail for a page.

**Cost.** A site is down while its only holder that is up is out of date, until that one's member runs `wick confirm`.

**Test.** `holders.TestAFollowerKnowsOfAnEditOnAStoppedRouter`, which is expected to fail. `holders.TestAFollowerThatNoSignpostReachesServesNoOldFile` covers withheld news. `e2e.TestNoSplitYieldsTwoVersions` covers splits. `holders.TestAFollowerThatReturnsAloneServesNoOldFile` failed before the fix. The other tests in its file,
`e2e.TestAFollowerOnASnapshotDoesNotServeAlone` and `e2e.TestAFollowerThatHasMissedAChangeServesOnlyIfItsMemberSaysSo` cover the rest of the mended part. The audit's check **in-step** no longer excuses such a follower.
