# Three independent tests of the fixes since 0.7.0

Three models that had written none of the code each tested commit 585d2b71 for an hour, on real routers as separate processes. They had the brief, the promises and the list of bugs.
Each had three or four cores of a crowded machine, so slow answers are weak evidence. They found 22 bugs, of which each has an entry in [the index](bug-index.md).

## A record of requests against the promises

Seventeen runs of 12 to 16 routers, with up to five second routers, made 30,102 requests, 4,866 edits and 1,832 deliveries amid 419 faults and 63 upgrades from 0.7.0. The checkers noticed all 23 planted faults.

| Promise | Cases, none of them a breach |
| --- | --- |
| Whole versions; none older than one seen; no held-back file | 26,010 each |
| Revoked links to folders | 3,171 |
| Mirrors never go back; copies keep versions; restores | 11,590; 3,671; 1,876 |
| A delivery, a `POST`, and a `GET` at each router come once at most | 1,832; 2,169; 2,139 |
| Claims are kept | 145 |
| Old disks keep revocations; additions | 47; 57 |

Of 16,845 answers that were owed, 64 took over 30 s, and 280 checks of copies were late. They came with overlapping faults, slow lines, bad disks or two of the finds, and were not traced one by one. Another 29 requests were refused or reset, mostly after old disks or the revocation of a main link.
The record did not judge the privacy of routing, loops, ties, hostile members, erasures or browsers. It judged promise 1 only four times, and its nights lasted about a minute.

The tester's four finds came from reading the code, and needed faults that the load did not draw. The worst were [an upgraded first router that forgot its old follower](bugs/upgraded-first-forgets-its-old-follower.md) and [a third pause that started no catch-up](bugs/third-pause-starts-no-catch-up.md).

## The speed work at its limits

Six runs with faults on 14 to 16 routers, three of them half 0.7.0, made about 3,000 requests with no wrong byte, repeated `POST`, reset or crash. An owner of 200 sites answered all 1,400 requests through a restart, kills of relays and an outage.

All four finds were regressions, in [the rule for flapping links](bugs/hiccups-darken-a-first-hop-site.md), [the order of downloads](bugs/short-download-waits-for-long-ones.md) and [the one pacer](bugs/shallow-line-is-half-used.md).
Each had been measured only on the lab's workloads, which have no barred friend, no download over 5 MiB and no shallow modem. The tester found them by playing each odd line with both builds in turn.

## The member's tools

Thirty drawn stories with kills, skipped days and upgrades from 0.7.0 had no wrong result in 97 restores and 59 erasures. Directories that 0.7.0 wrote opened whole, with second routers, inboxes, mirrors and waiting erasures, and three recipes for recovery worked.
Its 14 finds were in published files and in commands that end or move something. Several came from feeding wick the output of real programs, such as LibreOffice, Sphinx and VitePress. Release 0.7.0 had twelve.

## Two tests of the fixes

Two further models then had half an hour each to break the fixes for those finds, and the others of the same hours. They found nine bugs, all since fixed. Each was a hole in a new fix or was made by one, and one [lost confirmed decisions](bugs/second-friend-crowds-out-what-the-first-had.md).
Nobody new has tried the fixes for those nine.

[The lock on first answers](locked-answers.md) held: all 3,646 requests by good links were right, and none of 355 with a wrong pass read a page, where 100 of 214 did beside a holder on 0.7.0.
Second routers gave no wrong answer to 3,277 requests amid 572 edits and 39 faults, in part beside 0.7.0.

## Leads that nobody has followed

- After a relay dies, `wick status` can call all sites unreachable for 10 s while they answer.
- In one run each, a stream with `--legs 0` lagged 10 s beside downloads, and uploads of 700 kB in an overload took 29 s where 0.7.0, on other legs, took 5.
- Beside a running router of 0.7.0, a new command says "upgrade wick" where a restart is needed.
- A lock's announced size may let a relay recognise it. A logout may clear what a machine remembers of a site's edition. A site whose edition is empty at an upgrade may not wait for its old follower. All three are from reading.
- After an upgrade on a Btrfs disk that is already full, the fifth revocation fails with an error.
