# The door of an old disk

**Partly gone:** the new door, which lost.

Two designs were built for [one bug](bugs/arbiter-on-an-old-disk-votes.md). A new door lost. A door that stays shut [was kept](#the-design-that-was-kept), although the table below first argued it away.

**Problem.** An [arbiter](arbiters.md) counts by its route, and that route stands for every record that its router has stored. A router whose disk was put back has the same door and fewer records, so a lone follower can serve an older version than readers have had.

## Options

These are the verdicts as they stood when only the first had been built.

| Option | Verdict |
| --- | --- |
| A router that notices the loss draws a new door | It ends the wrong answer, and marks an owner's door |
| The door stays shut, or says that it cannot vouch, until its router has caught up | Its friends may lack the signpost too. A list may have three doors, of which only one other has the record, so the router must have met nearly every door. Until then it is marked just as well |
| Only routers without a site draw a new door | Holders still vote. A friend who knows of the old disk also learns who holds a site |
| Every start draws a new door | Nothing is marked, but no list outlasts a power cut, and each restart costs sites their guard |
| The two majorities must share two doors | Nothing is marked, and one old disk is borne. Among three routers, no follower could then serve alone |
| Only a lost `claims.db` draws a new door | No site should show that loss, so it should mark no owner. It leaves old disks, and has the second price below |

A follower must get other packets from an arbiter that was put back than from one that has only restarted, or else act alike in both cases. An arbiter does not know who counts it, so whatever tells a follower tells any member.

## What was built

It took 66 new lines and removed 13, in the commit "node: draw a new door on an old disk". The next commit removes it.
The door took a random number, as it does in a flood of doors, and then opened as a new router's. That happened at a start on a known copy, at a start without `claims.db`, and when a friend's sealed page showed a snapshot.

The bug's test then passed in 3 of 3 runs, with a copied directory and with a lost `claims.db`. Both had failed without the new door. Once the holders had met again, the follower served alone as before.
The packages `daemon`, `holders`, `census`, `node` and `door` passed, and so did 263 of the 264 tests of `e2e`. The audit's plan `disks` found no breach in one run with seed 1, on a starved machine.

## Why it was not kept

**It marks the owner.** Five of ten routers went off together in virtual time, among them a site's first router and its follower. A minute later all but the follower returned. A reader on the other side asked for a page, and counted the doors that it had not known. Each row is five runs, which all agreed.

| The first router's disk | The page | New doors without the design | New doors with it |
| --- | --- | --- | --- |
| Its own | Comes | 0 | 0 |
| Put back | Does not come | 0 | 1 |

A site shows its readers that its first router is behind. Without the design, its door is any of the five that went off. With it, one door is replaced just then, and friends know whose that is.
A first holder would learn its follower's door in the same way. Large meshes, where most routers have no door, were not measured, nor was the drawing of new guards.

**The former door lingers.** Other routers remember it for a day, and count it among the witnesses of the time. In a mesh of two, the other router was restarted, and had no agreed time an hour later in 5 of 5 runs. Without the design it had one in all 5. A follower takes no erasure without that time.

**One test failed.** `e2e.TestASecondRoutersOldDiskForgetsNoErasure` failed in 10 of 10 runs, against none of 10 without the design. It failed in 5 of 10 once a router forgot its own former door. The cause of those was not found.

A new owner or mode also passes for a copy, so it drew a new door too.

## Wrong turn

The first build changed nothing, since it asked for the new door through a call that does nothing before the router has a socket.

## The design that was kept

The verdict on the shut door was wrong. A router need not meet nearly every door: each record that it had came from a friend or went to one. So it has them all again once it has had the records of *every* friend, where ordinary catching up goes on without those that are off.
A friend may have lost its disk too. The level that routers count while they catch up therefore goes on past 16, as a depth, which bears 15 such routers in a row and lets a mesh that was restored as a whole come back. No message was added.

The door is shut from a start on a known copy, from a start without `claims.db`, and from the moment at which a friend's sealed page shows a snapshot. `hiding.state` keeps that across restarts. The router reads, serves and forwards meanwhile.

The bug's test passed in 3 of 3 runs with a copied directory and with a lost `claims.db`, and so did all of `e2e`, `daemon`, `holders`, `node` and `cli` in one run. No former door lingers, so neither of the new door's other two prices is paid.

**What it shows,** by argument and not by measurement. If every friend is up, the door returns as after any restart. Otherwise it looks like the door of a router that is still off, until the last friend has been heard. A reader who sees a site come back while one door stays away can suspect that door. That needs an old disk and an absent friend, and [a site's absences](bugs/readers-see-a-holder-go-off.md) already give such suspects. A new door was a certain mark each time.

**What it costs.** A friend who has left for good keeps the door shut until the member removes that friend, and the mesh has one door fewer.

One more option was argued: a follower counts only arbiters that have not restarted since it met its first holder. It would bear unnoticed snapshots too. But a door's record is the same after each start, so it needs a new record through the whole mesh at every restart, and no list would outlast a power cut.
