# Telling a follower that it is out of date

**Gone.** The entry stays for its reasons and figures.

## The problem

A follower that returned when no other holder was up served what it had, however old. It had to, or a site would be down just when its first holder was lost.
But a router that comes back must catch up before it answers. So it has to learn, with no holder to ask, whether there is anything to catch up with.

## Options

Only the last was built. The other figures are arithmetic, for 500 followers that each miss a change once a day.

| Option | For | Against |
| --- | --- | --- |
| Never serve alone after an absence | No new message, and no old file even after a split | One restart of the follower takes an unchanged site down until the first holder returns |
| Warn in the reply | Always available | Programs ignore it, and it tells readers which holder answers |
| Each edition in the mesh | Exact | A claim at every router for each change. It shows when a writer works, and a busy owner opens more legs than a quiet one |
| The edition in the site's beacon | No new record | The same, under the site's own name |
| Heralds remember the edition | Nothing floods | A new wire version. Heralds learn when the site changes, and forget at a restart |
| A new notice for each absence | Uses what exists | 182,500 records a year that are never dropped, where new blocks cost work from 40,000 |
| The same, but rationed, and a follower without one waits | Bounded and safe | One follower that is gone for good uses the ration up for all |
| **One record for each folder, whose version is a number** | It never grows, and needs no change to the wire. One claim for each absence | Its updates can be linked to each other |

The number is the folder's *floor*. A follower below it does not stand in. It is only raised for a follower that lacks a change and may be at or above the present floor, once that has been silent for 10 s or has lacked the list for 15 s.
So a site that does not change, or whose followers keep up, puts nothing in the mesh. It is never raised past a follower that is there and under 15 s behind.

A follower may catch up with another while the first holder is off, and so get above the floor unseen. The one that gave it the files tells the first holder.

A follower that has the list but is slow to copy keeps back just the files that have differed for 20 s. Shutting it out whole would have taken a site down whenever a laptop closed during the upload of a film.

A first holder on an old disk reads the floor too, and so learns that it is set back before any follower can copy from it.

## What no fix can do

Take two histories. In one the first holder dies, and nothing changes. In the other it is cut off at the same moment, or runs in another part of a split mesh, and its member changes a file.
The follower and every router that it can reach get the same packets in both, so it acts alike in both. It either serves the old file in the second or refuses the current one in the first.
The first is the case that followers exist for. So a change that reached nobody on the follower's side cannot be known there, by this design or any other that keeps a site up.

That covers the first holder's last moments too. They could be made shorter, but not zero, unless it stored each change in the mesh before it served it. That is the third option, and would also stop a site that is cut off.

## What it costs

- **Availability.** If the only holder that is up has missed a change, readers wait, even for files that did not change: one number cannot say which did. One that has the list but lacks a file refuses that, even if a second follower has it. `wick confirm` on that router ends this. A change that was undone counts too.
- **Work.** While every follower is away and none has missed a change yet, the first holder looks through the folder with pauses of 4 to 5 s. It writes `editions.json` once more for each change and follower.
- **Privacy.** The record is given through legs, like a notice, and its key derives from the seal and the serving key. Other members see an unlisted block that gets new claims, and how many editions lie between two.
  Their times [name the follower](bugs/floors-show-a-followers-absences.md) for 11% of sites after a day, and 26% after three, if the site changes in each absence. A reader who sees it change just before a claim knows which site that is. A rekey while a follower is away can show the same to anybody, which was not measured.

## What failed on the way

- The floor first shut out the follower with the lost files when an old disk had counted past them, and then nobody served. The first holder now tells that follower that the floor is void.
- An old disk that changed a file before it read the floor gave its follower a higher number than the lost one, in 4 runs of 8. A first holder that is set back now shows a number below that.
- A follower that lagged on one large file kept back every file that differed, even by a second. The audit had 40 such refusals in 2,052 readings. Each file now has its own age.
- A test by another model found five gaps within minutes: [a lagging follower](bugs/lagging-follower-lifts-another-over-the-floor.md), [a full disk](bugs/full-follower-forgets-the-floor.md), [a folder that changes its seal](bugs/unpublishing-hides-the-floor.md), [a follower's old disk](bugs/follower-on-old-disk-serves-old-files.md) and [a false alarm](bugs/floor-takes-newest-folder-for-old.md).
- A doubt that lived only in memory left a gap for [a restart](bugs/restart-loses-the-leap.md) and [a folder that is published again](bugs/republished-folder-gives-too-low-a-floor.md). It is now stored, until the count is past all that an absent follower may have. To count on past [a floor from the lost time](bugs/doubtful-first-holder-raises-no-floor.md) as well was undone.
- A first holder that woke with changes raised the floor before its followers could ask. They now get 10 s from its return.

## Runs

| What | Result |
| --- | --- |
| The audit's `followers --seed 9`, on three cores | 40 refusals before files had their own ages, and no breach in the next run. Another had 7 refusals of a file that a returned follower had lacked for 47 s, which **served** now accepts |
| The audit's `disks --seed 1` | No breach |
| The random test of copies, which now also checks that no follower goes back on what was served for 20 s | 603 of 604 stories pass. With the floor switched off, that check fails 3 of 100 |

In the one that failed, seed 79, two followers served different files after both had been killed in the middle of a pass and the first holder's disk was put back.
That seed fails once in 20 to 40 runs, with or without floors. [Each keeps back what it lacks](bugs/half-copied-followers-share-nothing.md).
