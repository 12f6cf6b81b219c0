# The runs before 0.4.0

All were on one shared machine of 32 cores, beside other work. [The audit's results](figures/audit.md#results) have its latest long runs, and [another entry](cost-of-0.4.md) has the timings.

## The scripts of the first independent tests

Each of the 102 bugs that were known in 0.3.1 came with a script, which has a control that leaves the trigger out. The scripts are not in this repository.

| Commit | Scripts | Passed |
| --- | --- | --- |
| a1fa3fe | The 51 of rank 1 | 48. Two are the first two below, and one lacked a package |
| 605be64 | All | 99 |
| 605be64 | All controls | 102 |
| 5a45be1 | All but the one that takes half an hour | 98 of 101, failing the same three |

- [failed-new-links-strike-later](bugs/failed-new-links-strike-later.md) and [unix-socket-cut-upload-looks-whole](bugs/unix-socket-cut-upload-looks-whole.md) stop in their set-up, which the fixes no longer allow. Their entries name the tests that replace them.
- [capped-owner-keeps-cut-off-guard](bugs/capped-owner-keeps-cut-off-guard.md) is still open.

## Independent records

A model that had written none of the code ran 11 routers with 8 followed sites at 15535e2, through kills, stops, pauses, splits, edits and revocations. Its own checker caught three planted faults. The load was only pages and mirrors. Others repeated that at two later commits.

| Commit | Runs | Requests | Mirror runs | Breaches |
| --- | --- | --- | --- | --- |
| 15535e2 | Five, with retirements and rekeys | 44,541 | 1,739 | None |
| 15535e2 | Two, with old directories at first holders | 20,359 | 720 | 491 old readings, 136 old mirrors, and 14 copies that were not in step |
| ef01ceb | Two | 10,713 | 397 | None |
| ef01ceb | Four, with old directories | 25,641 | 920 | 267 old readings, 59 old mirrors, and 7 copies that were not in step |
| 5a45be1 | Two, with one old disk | 13,037 | 433 | None |

In the three runs in which it was watched, each breach came while [a restored directory hid later edits](bugs/restored-directory-hides-later-edits.md), and `status` asked for `wick confirm`. The others were not traced one by one. One of them came at a site with no old directory, as a split healed, and looks like [a follower that is alone](bugs/follower-alone-serves-old-files.md).

The first independent load script, which also has uploads, conversations and new claims, ran at 5a45be1 with two seeds that had failed on 0.3.1. It had no breach in 12,062 requests and 68 faults. Two fresh seeds, 730521 and 918277, followed at 3e6c03b. They had 10,063 requests and 75 faults, and one breach: a page that arrived whole after a silence of 67 s.

Two more models wrote a load and a checker with followers, uploads, rekeys and retirements, or reused that. The checker caught 13 planted faults. No run had a wrong byte, a repeated request or a lost claim.

| Commit | Runs | Requests | What was flagged |
| --- | --- | --- | --- |
| 3e6c03b | Six, and two that its own errors made void | 16,669 | 28 after a rekey, as documented. 6 with a link that was revoked while its router was off. 17 long waits and 1 reset, which were not traced |
| 4b6bf37 | Two | 6,907 | 59 after a rekey, as documented. 3 resets, of two open bugs. 8 waits of 31 to 94 s amid overlapping splits, which were not fully traced |

## The README's test command

It ran four times on 16 cores beside other load, in 253 to 269 s. One run failed, by [a wrong check](unsteady-tests.md#a-revocation-that-nobody-had-stored). The last was from a fresh clone without root, where the demo passed too.
The race detector once failed a new test of the proxy, which was then mended. The short forms of eight plans of the audit passed three runs of three, apart from breaches that look like open bugs.

## Earlier runs of the audit

| Plan | Commit | Wait | Requests | Breaches |
| --- | --- | --- | --- | --- |
| `full --routers 24 --seed 442319184` | f6d2ca0 | 3.1 | 10,480 | None |
| `old-disks --seed 189566960` | f6d2ca0 | 1.0 | 1,834 | None |
| `seizure --seed 159340533` | f6d2ca0 | 0.3 | 377 | None |
| `upgrade-beside --seed 941479969`, from 0.3.1 | e670ed3 | 0.6 | 2,654 | None |
| `holders --seed 368689538` | 620e670 | 1.5 | 371 | None |
| `rough --seed 4410982` | 4b6ce39 | 3.3 | 10,444 | **answered** 63, **survives** 6, **patient** 1 |
| `rough --seed 4410982 --routers 12 --length 70s` | 2968e95 | 2.9 | 1,908 | None |
| `upgrade-followers --seed 9 --length 170s`, from 0.3.1 | 2968e95 | 2.9 | 3,937 | None |
| `followers --seed 9 --length 170s` | 2968e95 | 2.6 | 3,959 | None |
| `disks --seed 1` | 2968e95 | 1.3 | 2,174 | None |
| `steady --seed 1 --length 40s` | 2968e95 | 2.5 | 346 | None |
| `overload --seed 10` | 2968e95 | 2.2 | 431 | None |
| `clients --seed 1` | 2968e95 | 0.6 | 255 | **survives** 1 |
| `return --seed 90031523` | 2968e95 | 1.2 | 1,478 | None |

[Another entry](audit-habits.md#runs) has those before these.
