# Large folders

## The problem

With 100,000 files and one follower, the first holder used 21% of a core at rest, a first copy took 124 s, and the first edit after a restart 40 s.
Editions already travelled and were stored as differences. But scans, memory and copies still cost by the folder's size.

## What was changed, step by step

Eight real routers shared three cores of a busy machine, on which `cp -a` of the folder took 7.6 s. Files had 4 kB. Each column is one run, and pairs are for the first holder and the follower.

| 100,000 files | Before | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| `wick publish`, s | 28 | 27 | 13 | 11 | 11 |
| The first list after that, s | 38 | 7 | 7 | 6 | 5 |
| First copy, files a second | 806 | 613 | 2,123 | 2,435 | 2,933 |
| The follower's peak, MiB | 289 | 276 | 260 | 104 | 107 |
| At rest, % of a core | 21; 1.1 | 1.7; 1.4 | | | 0.59; 0.62 |
| At rest, MiB | 113; 78 | 46; 68 | | | 41; 43 |
| Three edits, s | 3.9, 1.6, 3.8 | 0.9, 5.5, 2.3 | | | 1.0, 0.8, 0.8 |
| kB that the follower gets for one | 9 to 14 | 6 to 10 | | | 6 |
| An edit just after a restart, s | 40 | 3.0 | | | 3.7 |

1. **Packed maps and hints.** The edition and the facts of files lie in pages of bytes. A scan looks only at the names that notifications, requests or the last scan have pointed to. The facts are saved for small files too. Its first copy ran beside tests.
2. **Bundles.** Up to 64 small files share a request, are hashed as they come, and share one sync of the disk. The copy's record is packed, and its status no longer goes through all that it lacks. One pattern for authors had taken half of `publish`.
3. **A backlog.** A first copy takes up 4,096 files at a time. The pages' B-tree gave way to two levels of sorted slices, since its look-ups took a fifth of the follower's first 15 s. The edit of 5.5 s had rested after a status's whole scan, which no longer counts.
4. **Fewer calls.** A new name takes one rename between two open directories.

On an idle machine, the first and the last version took turns with 50,000 files: 1,562, 1,108 and 1,307 files a second, against **5,118, 4,181 and 4,177**. The aim was 5,000. The follower's one thread was 62 to 76% busy.

Six later runs with 50,000 files on a quiet machine gave 3,628, 4,583, 4,873, 5,274, 5,482 and 5,714 files a second, so the median just meets the aim and half the runs miss it. `cp -a` with a sync managed 14,700 to 18,700 there. The follower used 65 to 78% of a core.
Renaming the folder's top took 18 to 22 s: about 8 s of processor time at the first holder and 13 s at the follower, with 7.5 MB of entries and no file sent. A profile shows no one place to mend, since both open and read each file again.

| Larger, one run each on the busy machine | 400,000 files of 400 bytes | 1,000,000 of 100 |
| --- | --- | --- |
| `wick publish`; the first list after that, s | 25; 40 | 74; 139 |
| First copy, s | 117 | About 350 |
| At rest, MiB | 122; 126 | 289; 320 |
| Peak, MiB | 542; 349 | 1,528; 763 |
| Three edits, s | 0.8, 0.9, 0.8 | 2.8, 3.1, 2.0, all during the first copy |
| "In step" after a further, s | 20, 5, 6 | 40, after a restart |
| An edit just after a restart, s | 8.7 | 22 |

The million showed two faults: `publish` said that the router could not read the folder while that loaded its cache, and `join` gave up during the 45 s in which the edition came and was compared. Both were mended, and that run was not repeated.

One changed byte in 5 GB cost the follower 1.3 MB and 50 s, and an appended one 0.6 MB and 28 s. Bytes that are inserted in one place are found by trying the pieces once more, shifted by the change of size. A rolling hash would find several places, and was not built.

## Notifications

| Option | Verdict |
| --- | --- |
| Believe them for lists and "in step" | Not built. Linux tells nothing of an edit through a mapping or an outside hard link, nor of a mount |
| Ask every system | Not built. The library takes a descriptor for each file on macOS, and holds each folder open on Windows |
| **Hints on Linux's local disks, and a whole scan for whoever asks, or once in 3 ms for each file** | A change that is not told takes up to 5 minutes among 100,000 files, where it took 6 s. With 1 ms, the first holder used 1.7% of a core |

Two kinds of untold change are cheap to look for, and that is done every 5 s: the mounts within the folder, and up to 1,000 files that have further hard links. Open files have since joined them, and files have watches of their own as far as the system allows. [A small rest](bugs/untold-edit-waits-for-whole-scan.md) still waits.

## The time of a list

The first holder walks its folder for a list, and a follower did not, so timing showed which had answered. Answering without a walk would have shown which sites have followers, or given up that a list has every change.
So the first holder tells its followers how long its walks take, and they wait about as long. That is only tested in virtual time. A reader who times very many lists may still tell the two spreads apart.

## Several holders at once

Each content is still due from one holder, and the others take parts off its queue. A connection asks only for what it gets within 4 s, so a slow holder is not left with the last megabytes.
A reader cannot choose a holder, so a mirror opens six connections, of which all lead to the same one of two in 3% of copies.

| 80 MiB, holders on 20 Mbit/s | From one | From two |
| --- | --- | --- |
| A mirror, among 32 routers | 39.6 s | 19.8, 19.9 and 19.9 s |
| A new follower there | 39.7 s | 22.6 s |
| A mirror; a follower, among 8 routers | 76; 75 s | 57, 42 and 54; 53 s |
| A mirror, among 10 | 38 s | 38 s, three times |

The last two rows were a wrong set-up: in so small a mesh every router is a door, and among 10 all the first holder's bytes were seen to cross the second's line.

## Idle traffic

Nothing was changed for this, since [meetings](holders-that-meet.md) had ended the polling. Over four minutes among eight routers, a follower added 34 MB a day at the first holder, 79 at its own router, and 8 to 65 at the others. The aim was 40.
Paths in that mesh cross most routers twice, so one crossing is probably about 30 MB. The pings that cost it also bound how stale a follower can be.

Two further runs of five minutes bear that out. Among 8 routers a follower added 21 MB a day at the first holder and 30 at its own, and among 32 it added 22 and 30. Routers in between had up to 70 and 136 more.

## Beside Syncthing

Version 2.0.15 had the same 100,000 files on the same cores, over plain TCP. An edit took 58, 11 and 7 s with its default delay, while it was still reconciling two equal copies after 14 minutes, and then 1.1 to 1.2 s with a delay of 0.2 s. It counted about 265 bytes for one, without TLS and TCP.
At rest, with the folder on one of two connected devices, it used 0.03% of a core and 54 MiB. So it rests far better: a router with no folder at all uses 0.25%.

## Leak studies

They were repeated with relays inside the meeting, one run each. Either holder is named in 0.68% of M unlisted, 6.77% of M public, also with `--relay`, and 3.08% of O, and P names 10.4% of followers. None has moved beyond its interval. The simulator plays neither bundles nor helpers.

## At the release of 0.5

Eight real routers shared two cores of a busy machine, on loopback with packets of 1,500 bytes. Each subfolder had 200 files. Each size is one run, and pairs are for the first holder and the follower.

| | 100,000 files of 4 kB | 400,000 of 400 bytes | 1,000,000 of 100 |
| --- | --- | --- | --- |
| `wick publish`, s | 12 | 21 | 48 |
| First copy, files a second | 3,008 | 2,842 | 2,592, beside tests |
| At rest for 30 s, % of a core | 0.47; 0.44 | 0.95; 0.60 | 1.04; 0.52 |
| At rest, private MiB | 42; 41 | 124; 124 | 319; 298 |
| Peak up to then, MiB | 159; 128 | 543; 353 | 2,117; 882 |
| Three edits, s | 0.6, 0.6, 0.7 | 0.7, 0.5, 0.6 | 0.6, 0.5, 0.5 |
| kB that the follower gets for one, until "in step" | 4 to 6 | 14 to 15 | 14 to 21 |
| "In step" after a further, s | 0.7 to 2.7 | 5.5 | 11 to 13 |
| A new file just after a restart, s | 2.7 | 7.0 | 21 |

Every copy ended equal to its folder. Thirty seconds miss the whole scans and the slow hashing, so a second run with 100,000 files rested for 20 minutes. That gave **0.91% and 0.47%**, after a first copy of 2,531 files a second.
With 400,000 files, memory was up to 139 and 130 MiB just after a status and the edits. No figure counts the kernel's inodes, which watches now keep in memory.

A million files also ran before files had watches. That gave 2,426 files a second beside tests, edits in 0.6 s, 0.50% and 305 MiB at rest, and a peak of 2,365 MiB. Renaming their top had not reached the follower after about five minutes, when the run was stopped. With 100,000 files it took 66 s.

First copies of 50,000 files took turns: 3,401, 3,262 and 2,801 files a second without those watches, and 2,411, 3,266 and 3,030 with them. So two cores for the whole mesh miss the aim of 5,000.

One changed byte in 5 GB cost the follower 1.3 MB and 52 s, and an appended one 0.6 MB and 56 s. Each made it write all 5 GB again.
Over five minutes among eight routers, an idle follower added 32 MB a day at the first holder, 34 at its own router, and 1 to 63 at the others.

## What failed

Bundled files wait longer for their sync, so a run that was cut short fetched more again. A test of that failed once on a busy disk, with 1.3 MB too much. Such files are now kept, and 30 runs had at most 12 kB.

## What is left

- A folder's first scan holds 1.5 to 2.4 kB for each file. It could stamp in slices, as the copy now takes them.
- Renaming the top of 100,000 files took 106 s, since each file is read and moved by itself. Large heaps have since got more room for garbage, which was not measured alone.
- A scan by hints waits for any whole one that is under way.
