# The audit's earlier plans, excuses and results

This is the long form of [the audit's page](../../docs/audit.md), as it stood before the plans for the features of 0.5 were added.

## Plans

Members fetch pages, download, upload, and hold long TCP and UDP conversations, and never retry. They claim new blocks throughout.
A client waits for a download while bytes come within 30 s, but only 5 minutes longer than for other requests.
Answers have no length, so only the way a connection ends shows whether one is whole. Two blocks in three are unlisted.

| `--plan` | What happens |
| --- | --- |
| `full`, `short` | Kills, pauses, one-way cuts, a split with rival rekeys, wrong clocks, and old, empty, full and slow disks. Strangers try bare and forged links, and owners revoke one |
| `uneven` | The same faults, while a quarter of the links hold packets for up to 300 ms each second, and a quarter pass only TCP |
| `rough` | As `uneven`, and another quarter carry 8 Mbit/s, which is less than the load asks of many |
| `overload` | Two meshes are joined by two links of 4 Mbit/s. Downloads ask four times that of them, one has delay spikes, and the other fails twice |
| `outside` | The same load for 3 minutes. You cause the faults |
| `return`, `return-tcp` | Readers and old holders come back after a rekey, between a near friend who has missed it and a far one who has not. In the second plan, only TCP reaches the far one |
| `old-disks` | Four owners close a port, and return with a disk from before that, between a near friend whose disk is as old and a far one who knows |
| `seizure` | Heirs rekey from old backups before they have caught up, and a holder rekeys while its answers are being lost |
| `steady` | 116 connections are read at 20 or 200 kB/s, with no fault |
| `holders` | One of two holders is lost in mid-answer. Half of the answers differ in one byte in 100,000 |
| `followers` | Three folders change every 2 s, and each has two followers, a reader and a mirror. Their holders are killed, paused or cut off, a link is revoked, and a follower is retired. Some versions name an author |
| `clients` | Services accept or refuse uploads before they have read them. Downloads lose their holder on connections that have been used before. `link remove` is killed just after its write, which needs `strace` |
| `disks` | Three folders and their followers' copies are on disks of their own, and readers keep their connections alive. A first holder and a follower start with theirs unmounted, and another follower's fills up. It needs root, or `unshare --map-root-user --mount` |
| `upgrade` | A mesh of `--old-wick PATH` stops, and starts as the new program. Blocks then pass on by old backups, phrases and key files |
| `upgrade-first` | The same, but two routers upgrade first, then four of their friends, and the other six 45 s later. A link between two releases counts as cut |

Any plan takes `--old-wick PATH`. Each router then runs that release until the plan first restarts it. Releases with different wire versions make no tunnel, so only the two plans for upgrades suit those.

## What is excused

A failed request is excused only if the record shows that reader and holder were parted, that one of them stopped, or that the
block was changing hands. Otherwise it must be answered in 30 s, however many failures there are, and an upload with its whole body.
That asks more than promise 3. A full link excuses nothing, and nor does a lack of processor time.

An answer may also be reset if a second holder answered the same GET differently. Then the reader's own holder must have been parted from it for
half a second or more in the last 10 s of its silence. If that holder still runs, **patient** also wants the reader to have waited for 8 s.

Nothing tells a folder's reader which holder answered, so the audit watches each follower's copy through the kernel. An old version is excused only if a follower
within reach may still be behind, its copy really was, and it opened that file during the request, unless it said "not found". For a mirror, that copy must have been behind in some file a second before. A follower may be
behind for 20 s, of which 5 are for copying, or while it cannot reach the first holder or that one's disk is unmounted. One that has just returned and can reach it may not be.
Nor may one, once the first holder has been within the reader's reach for 20 s after the edit, since the mesh then tells it. A follower whose disk lacks an edit from its absence owes no answer until it has had 20 s with the first holder. Until then it may refuse that file while the first holder is away, unless another follower has it as the first holder last offered it.
A file may be cut off if it changes, if its block is rekeyed, or if a holder is lost in the first 20 s of that version while a follower that may lack it is within reach.

## Known bugs

With `--known journal/bugs`, as in CI, a breach that looks like one of these bugs is printed under its name and does not fail the run. That ends when the bug's entry no longer says that it is open or a limit.

| Bug | Its breaches |
| --- | --- |
| [other-holder-resets-an-answer](../bugs/other-holder-resets-an-answer.md) | Resets after 8 s of silence or more, where a second holder has answered differently, or of a UDP conversation at a site with several holders |
| [uploads-crawl-on-overloaded-links](../bugs/uploads-crawl-on-overloaded-links.md) | Late uploads, in a plan with links of 8 Mbit/s or less |
| [starved-routers-refuse-and-reset](../bugs/starved-routers-refuse-and-reset.md) | Late, missing and broken answers, if the routers spent over a quarter of the surrounding 6 s or 60 s waiting for a processor |
| [follower-alone-serves-old-files](../bugs/follower-alone-serves-old-files.md) | A refusal, or a version that was replaced under 20 s ago, from a follower that returned under 15 s ago, if any router or link failed in the first 4 s of its search for others, since the record does not show which ones it used. |

No refusal is expected of a follower that has had its 20 s to copy the edit.
An old version is expected only if the follower's disk shows that it had that version and opened it. Any other wrong or old answer, a revoked link that opens something and a lost claim always fail the run.

## Too little CPU

Beside each late answer, the report says how long the routers ran, and how long they
waited for a processor. To see a mesh that cannot carry its load, put the routers on one core:

    printf '#!/bin/sh\n[ "$1" = run ] && exec taskset -c 0 wick run\nexec wick "$@"\n' >pinned && chmod +x pinned
    bin/audit/wick-audit --plan outside --routers 40 --wick ./pinned

## Several machines

Run `audit/build`, copy `bin/audit` to up to 12 machines, and give each the same command with its own index:

    wick-audit --seed 7 --hosts alder,birch,cedar --index 1 --out out --disks /mnt/test

Then collect the `record-*.jsonl` files and `check` them. Machines offer each other cards, links and test backups as read-only
files, so use a private network. Their clocks must agree to 0.1 s at the start.

With `--plan outside`, the audit notices partitions, pauses and losses of power by itself. Cut the power at least once, and run the same
command again after each cut. `--out` must be on a disk that keeps everything. The report says how soon before each cut a claim
was saved, and how much unsynced writing the cut dropped.

## Results

These are runs of commits shortly before 0.4.0, on six cores of a shared machine. *Wait* is the routers' time spent waiting for a processor, divided by their running time.

**No run gave a wrong byte, reached a wrong holder, let in a revoked link, served a held-back file or lost a claim.** Some had late or reset requests.

| Plan | Commit | Wait | Requests | Breaches |
| --- | --- | --- | --- | --- |
| `full --routers 24 --seed 984260596` | 605be64 | 1.8 | 10,725 | **survives** 1 |
| `uneven --routers 24 --seed 43056924` | 605be64 | 1.6 | 10,583 | **survives** 4 |
| `rough --seed 4410982` | 605be64 | 2.1 | 10,475 | **answered** 52, **survives** 5, **takeover** 1 |
| `overload --seed 236253316` | 605be64 | 0.3 | 444 | **answered** 1 |
| `audit/power-loss`, with the seed 9595 | 605be64 | 2.5 | 8,683 | None |
| `old-disks --seed 578064377` | 605be64 | 0.3 | 1,820 | None |
| `seizure --seed 219316170` | 605be64 | 0.2 | 392 | None |
| `holders --seed 886860871` | 605be64 | 0.4 | 374 | None |
| `return-tcp --seed 971208946` | 605be64 | 2.0 | 1,458 | None |
| `upgrade`, from each of 0.1.2, 0.2.0, 0.3.0 and 0.3.1 | 605be64 | 0.4 | 3,984 | None |
| `upgrade-first --seed 370137336`, from 0.1.2 | 605be64 | 0.4 | 2,636 | None |
| `upgrade-first --seed 908728275`, from 0.2.0 | 605be64 | 0.4 | 2,622 | **answered** 1 |

- **In `rough` and `overload`,** links are asked for more than they carry. The late requests are [uploads](../bugs/uploads-crawl-on-overloaded-links.md), and six long conversations, which send as well.
- **The breaches of survives** are all [at sites with two holders](../bugs/other-holder-resets-an-answer.md). That of **takeover** was [a holder that was stopped](../bugs/stopped-holder-is-not-taken-over.md), which is fixed.
- **In `upgrade-first`,** one page took 30.2 s. Both its routers had just restarted, and four more restarted around them.

[The journal](../release-0.4.md) has the other runs before 0.4.0, and [the real faults](../audit-0.3.md) on which each check has been seen to fail.

## Memory under churn

`audit/soak` samples each router's memory, threads, goroutines, descriptors and directory while a workload plays. It needs
Python 3.10, a build with symbols, and permission to trace the processes that it starts.

    wick-lab generate soak.json.gz --routers 100 --duration 25m --load 0.1 --churn 2 --observers 0 --seed 90210
    audit/soak wick-lab run soak.json.gz --out out --disks disks --observe 0

At commit da8f27f, none of 1,382 scored fetches failed. No byte was wrong and no claim lost. Each cell has the median and the largest value over five minutes.

| From minute | Private memory, MiB | Most goroutines at once | Descriptors | Directory, KiB | Mean memory of the 75 that never restarted, MiB |
| --- | --- | --- | --- | --- | --- |
| 0 | 7.2, 9.6 | 32, 100 | 12, 14 | 101, 133 | 7.22 |
| 10 | 7.4, 11.7 | 33, 100 | 12, 14 | 101, 133 | 7.54 |
| 20 | 7.4, 10.9 | 33, 100 | 12, 14 | 101, 133 | 7.57 |
