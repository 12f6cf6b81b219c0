# Upgrading to 0.5

This release changes the wire, four stored formats and the whole design of followers. The tests had samples of 0.1.2 to 0.3.1, and one
test that upgrades six real routers at once. Nothing had upgraded a mesh that was in use, killed a router in the middle of its upgrade, or
opened a backup of 0.4.0. So we did that with each release's own program, on two busy cores.

## Router by router

The routers form a ring, with four friends each. Two sites of 45 files each have a second port, two followers, a mirror, a nickname, readers'
links, a revoked link, an unused invitation, an allowed file and one that is held back. There are also a program, a forward, an unpublished
site and a given-up one. A release that lacks one of these features goes without it.

The routers upgrade in a seeded order, by the changelog's steps. After each but the last, both sites edit, add and delete a file, and one router on each
side publishes a new site. After every third, both sites add a link and revoke another. In a run with kills, each router is started about eleven
times before it may stay up, and killed after 1 to 29 of its calls that change a disk.

At the end, every file and link is tried with all holders up, with one follower alone, and on a new router, which has one site from the old backup or the other
from the old phrase. Every file of a copy or bin must still have its inode, at its name or in the bin.

| From | Routers | Seed | Kills | Result |
| --- | --- | --- | --- | --- |
| 0.4.0 | 12 | 1 | | Nothing was lost, but both sites [reported a large loss](bugs/upgrade-reports-a-large-loss.md) |
| 0.4.0 | 8 | 2 | 85 | The same, at one site. The fix was built while this ran |
| 0.4.0 | 12 | 1 | | With the fix: passed, with no warning of a loss |
| 0.4.0 | 12 | 7 | 139 | At 8ba8c0d6: passed, and left no temporary file |
| 0.3.1 | 8 | 3 | 88 | Failed: 30 files had left the copies |
| 0.3.1 | 8 | 3 | 88 | With the check mended: passed, after `wick confirm` |
| 0.3.0 | 8 | 4 | | Failed: 14 files had left the copies |
| 0.3.0 | 8 | 4 | | With the check mended: passed, after `wick confirm` |
| 0.2.0 | 8 | 5 | | Without edits. Failed: a file that names its author gave 404 |
| 0.2.0 | 8 | 5 | | Passed, after `wick allow` |
| 0.1.2 | 8 | 6 | 91 | Without edits. Passed, after `wick allow` |

The three failures were the check's. Followers of 0.3 have no bin, and had themselves erased what the site dropped before their turn came.
The check now takes a copy's files at its own router's upgrade. And it had left out the changelog's fourth step, which names `wick allow`.

In every run with edits, all 14 or 22 new sites answered within 3 s of the last upgrade, and followers were in step within 4 s.

`e2e.TestEarlierReleasesUpgradeInPlace` passed once with each of the five releases, at 8ba8c0d6.

Three runs with kills left 74 temporary copies of editions and of `claims.db`, which nothing removed. The start now does. We first took them for a
leak of a forgotten site's names, but the test for that passed without the fix: forgetting already removes them.

## Going back

Five routers got the new program, ran its commands before their restart, upgraded, went back to copies of their directories, and upgraded again.
No file was lost. But the changelog had left out three things, which it now says.

- A link that is revoked before the restart goes on working until then. The command fails and says so.
- 0.4.0 refuses a mirror or a follower's copy that this release has opened, and not only the directory.
- Links that had been revoked since the copies were made worked again, since no router remembered that.

After the second upgrade, the mirror took the site for older than itself, and asked for `--older`. A holder that was set up from a backup served alone after its upgrade.

## Programs written for 0.4.0

A script of 85 lines from 0.4.0's manual ran twice against each release. All exit statuses agreed. No key of `status --json`, setting or metric that
it saw was lost or changed its type. Of 89 flags in 0.4.0's help, only `page --browser` is gone. A program built with 0.4.0's package `mesh` dialled
and listened by TCP and UDP at today's router. Text for people now says "site" for "block". The control socket has lost two operations, which the changelog now names.

## The package and the manual

`packaging/release` built seven programs and three packages. An earlier run failed because the source was changed under it. The amd64 package
was installed with `apt` in an overlay, ran the demo for a plain user, and was purged without touching the keys. Its manual has 145 inner links, and none is dead.

Two users there followed the quick start, and the commands for an inbox and a second router. Each did what the manual says. No systemd
ran, so both took the manual's way round that, and the services are still untried.

## A fresh clone on two cores

A user without root ran the README's two commands, with empty caches. In the first run, all the work above shared those cores. The demo passed, and
`go test ./...` took 51 minutes. No assertion failed, but three packages passed Go's limit of ten minutes.

| Package | Core-seconds | Change |
| --- | --- | --- |
| `core/node` | 278 when it was stopped, with 58 tests waiting | The tests on slow lines have a package of their own, and both share `harness/nodemesh` |
| `leak/study` | 389, with one test left | It is three packages |
| `e2e` | 405, as root and with a process for each test | It runs four tests at a time where there are fewer cores |

A profile of part of the node's tests showed nothing cheap to save: the largest item was X25519, with 12%. We did not split `e2e`, because
that would start more real routers at once on a large machine, and those have deadlines.

The second run was of fb0c852f, with the lists of bugs brought up to date, and shared the cores only with a few short builds. **Both commands passed.** The demo took 131 s with its build,
and the tests 33 minutes. The longest packages were `e2e` with 383 s, `cli` with 301 s, `leak/study` with 293 s and `core/node` with 260 s. So two cores of half this speed would still be too few.
