# An independent test of histories

A model that had written none of [the history by evidence](history-by-evidence.md) read it, and then tried 18 scenes with routers in virtual time and 13 runs of real ones.
To let days pass for those, it built a program whose clock adds an offset. The machine was busy, so no time here is a measurement.

## What broke

| Entry | Harm |
| --- | --- |
| [erasure-of-all-takes-later-versions](bugs/erasure-of-all-takes-later-versions.md) | Lost data |
| [cancel-misses-an-order-that-is-yet-to-be-taken](bugs/cancel-misses-an-order-that-is-yet-to-be-taken.md) | Lost data |
| [erasure-leaves-what-a-moved-folder-had](bugs/erasure-leaves-what-a-moved-folder-had.md) | Wrong answer |
| [erasure-is-not-kept-for-the-only-keeper](bugs/erasure-is-not-kept-for-the-only-keeper.md) | Wrong answer |
| [confirm-misstates-what-it-erases](bugs/confirm-misstates-what-it-erases.md) | Wrong answer |
| [stopped-erasure-keeps-its-text-unsealed](bugs/stopped-erasure-keeps-its-text-unsealed.md) | Exposure |
| [restore-skips-what-one-follower-erased](bugs/restore-skips-what-one-follower-erased.md) | Availability |

Restores already went by evidence, but erasures still had two guesses: that whatever is sealed is old enough, and that an old order has been carried out. Each lost data, and both are deleted.
[bin-uses-up-inodes](bugs/bin-uses-up-inodes.md) was marked as fixed after its fix had gone, and is open again.

## What held

- **Restores under faults.** Six runs drew kills, pauses, old disks, wrong clocks and rekeys, with a fault about every 25 s. Of 591 restores, 190 succeeded and 401 failed. The 139 of three runs were repeated after sealing, with the same counts.
- Of those 190, 15 differed from the first router's disk, and the test's own idea of the site was wrong each time. Four were for an edit that was made and undone while that router was dead. Eleven were for an old disk, in place of whose file readers get the later version, as the restore did.
- **Sealing.** 3,003 versions came back whole from a disk that had filled while they were sealed, after two kills in the middle of it, and on a new router with a backup. Others did after new links, and after a recovery from paper.
- **Traces.** No erased or sealed text or name stayed in a copy, nor the part of a large file that was deleted on its way. The router's edition keeps the names of deleted files, which the manual now says here too. An order that a rekey has stopped keeps its path.
- **Erasures** outlasted their router's retirement and another's, and took nothing new after a folder was published again. `--now` worked on a disk without a free byte.
- **An upgrade** from 0.6.0 kept the versions, carried out a waiting order and revived no cancelled one.

## What a member may not expect

- A folder's ID comes from its path. So another folder that is later put at that path continues the history, and a folder that moves begins a new one. Neither gave a wrong restore.
- What release 0.6.0 had before a rekey counts as another folder. The site's name or `--folder` reaches it, and the path does not.
- The count of sealed versions includes the notes of files that were out of step, and duplicates after a crash: 6,241 for those 3,003.
