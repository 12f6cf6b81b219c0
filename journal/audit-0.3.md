# Auditing 0.3: bad lines, followers and fewer excuses

0.3 promises things that no plan of the audit touched: followers, mirrors, revocation through the mesh and held-back files. Its links also
had no limit of speed, no delay spikes and no TCP. And a probe showed that **survives** excused a reset for a pause of 100 ms half a minute earlier.

## Telling who answered

A program of the audit's says which holder it is. A folder is served by wick itself, and two holders' answers are meant to be the same.

| Option | Why not, or why |
| --- | --- |
| Give each follower a file of its own | A follower serves only what came from the site |
| Ask each follower's `status` | That is the router's word, and its timing is not the request's |
| Make every version unique, and record each edit | Chosen. The bytes name the version, and an old one is excused only if some holder within reach may be behind |

The price is that one follower which may be behind excuses all. So the scene has times when none may be.

## What excuses a reset

The old rule asked whether any holder that the request had reached was parted from the reader at any time, and whether any silence had lasted 8 s.
The new one names the holder by the bytes, and asks that it was parted for 0.5 s within the last 10 s of the silence that the reset ended.
Of the probe's 144 cases it excuses the 6 in which the answering holder was lost until the reset. The router may now reset a page without waiting,
so the rule lets that pass, but only after the same real loss.

## Each new check fails on a real fault

| Plan | Build | Breaches |
| --- | --- | --- |
| `full`, 30 routers | 0.2 | **revoked** 14, at a second holder and at a router with an old disk |
| `return-tcp` | 0.2 | **informed** 109 of 650 |
| `followers` | 0.3, spoilt so that it holds nothing back, checks no hash in a copy, ignores the mesh's revocations, and lets a follower serve at once | **held-back** 235, **version** 20, **revoked** 227, **in-step** 16 |

**served** and **mirror** failed on the unspoilt code, as below. The tests of `audit/check` also plant a fault in a record for each.

## What it found

| Finding | Cause | Outcome |
| --- | --- | --- |
| 10 of 22 readers were reset 11 s after the other holder's answer began, not 9 | The wait counted from the end of the comparison | Mended |
| 70 of 2,646 GETs with a good link timed out, and 5 downloads hung for 90 s | Hellos by a revoked link shrank the block's window to 2, and the newest kept both places | Mended: a window for each link, and a turn for the oldest |
| 50 of 2,661 GETs were refused as overloaded just as their site came back | Those that waited on the revoked link counted towards the limit | Mended |
| Requests to a program were reset for 3 s after the first holder's return | Followers said that its port was closed | Mended |
| A site with two live followers was down for 15 s | Both were behind, and took 10 s to miss the first holder and 5 s to look for a better one | Stays, as less risks old pages |
| A follower served a 3 MB file that was 60 to 130 s old, and a mirror of it failed | The file changed about every 8 s, and busy links took longer to copy it | Stays |
| A download was reset although the other holder had the same bytes | Its own holder restarted in 2 s, and Gone ends a stream even while its stand-in catches up | Mended |
| 40 of a burst of 120 requests were refused as overloaded, on an idle mesh | From the code: an outage cut the window to 2, and later trips were too slow for it to grow | A fix for that passed its own test, and the plan once on a starved machine. On a quiet one the plan failed as before, so this is not the whole cause |
| `mirror --delete` went back to older files, and removed one | Only a follower that had been away was up, and a list has no age | Stays |

No run gave a wrong byte, reached a wrong holder, let in a revoked link or lost a claim.

## Links that are asked for too much

The audit's clients do not slow down, so on a thin link their requests pile up. These are single runs with the same seed, on three or four virtual
machines that were also short of processors. The figures of 0.3 are from before the last fixes.

| Plan | Figure | 0.2 | 0.3 |
| --- | --- | --- | --- |
| `overload` | Requests over 30 s | 12 | 6 |
| | Slowest tenth of pages, in the worst 10 s | 49 s | 15 s |
| `rough` | Requests over 30 s | 177 | 53 |
| | Resets | 13 | 14 |
| `full`, 40 routers | Requests over 30 s | 38 | 0 |

I had meant `rough` to fill its thin links only now and then. By a count of its hops it fills them all the time. It stays as it is, and fails.
`uneven` was added beside it, to tell the effect of spikes and TCP from that of overload.

## Several machines

These ran on three or four virtual machines, before or between the fixes above. None broke any check but those named.

| Plan | Requests | Breaches |
| --- | --- | --- |
| `full`, 40 routers, twice | 17,679 and 18,021 | **answered** 5 with the faulty clock below, and then none |
| `upgrade-first`, from 0.2 and from 0.1.2, and `return-tcp` | 6,691 | None |
| `uneven` | 10,741 | **answered** 5 and **survives** 1, at a wait of 3.0. One machine passed the same seed |
| `followers` | 4,641 | **served** 70 and **answered** 2, both mended |
| `outside`, with two partitions, a pause and two power cuts | 9,561 | **answered** 64, while one machine was held to 20 Mbit/s with 200 ms of jitter |

Every parser that is new in 0.3 has a fuzz target; six were added. Each ran for 15 to 60 s, as did the older ones of changed packages. None failed.

0.2 ran for an hour of churn with 300 routers, whose mean memory stayed at 8.0 to 8.1 MiB after ten minutes. 0.3 had time for only 25 minutes.

## The last runs

Every plan ran on f6268f4, at waits of 0.6 to 5.6. Its breaches were **takeover** 1 in one of two runs of `full`, **answered** 3 in `uneven`, 5 in `overload` and 13 in `return`,
**in-step** 1 in `followers`, and **answered** 132 and **survives** 4 in `rough`. The repeat on 768b3ec met a load of 700 from other work, and a disk that stalled for about 40 s.
Five plans then ran on cbd0a50 with the machine quiet. [The table below](#the-results-of-030) has the latest of each. Two more runs fell into the stall:

- `return` had **alone** 1. The request came while the holder had tunnels, and reached its program 3 s after they were down, probably behind the disk.
- `full`, a commit earlier and with another seed, had **answered** 250, **alone** 15, **invited** 6 and **survives** 2. In the cases of **alone** that I read, a friend took 7 s to stop.
  The record dates a stop by its signal, so it called a router alone that still had a tunnel.

The downloads that `steady` lost on a busy machine had been silent for 2 to 4 s at a time. The holder probably evicted them as stalled, but that was not traced.

## Wrong guesses, and faults of the audit's own

- In the first runs of `full`, the slowest tenth of pages took 4 to 6 s from 120 s on, where 0.2 took 1 s, and up to 5 requests were late. I suspected the
  restarts. But the slow time was exactly that of the wrong clocks. The build with a wrong clock shifted `time.Now` and not the kernel's stamps, so each datagram seemed to have waited
  for up to ten years, and 0.3 makes more use of that wait. A real wrong clock shifts both. `audit/build` now does too, and the same seed passed, though on code with other fixes as well.
- **served** first counted two resets that are by design: those of a rekey, and that of a version which is seconds old when its holder is lost.
- A paused router dies of SIGHUP if the shell that started the audit exits meanwhile. Start long runs with `setsid`.

## The results of 0.3.0

These are single runs on one shared machine with 32 cores. Commit cbd0a50 has the release's code, and ran while the machine was quiet. The other plans ran on 768b3ec,
one small change earlier, beside other work. *Wait* is the routers' time spent waiting for a processor, divided by their running time.

**No run gave a wrong byte, reached a wrong holder, let in a revoked link, served a held-back file or lost a claim.** Some broke a promise of time, or reset connections.

| Plan | Commit | Wait | Requests | Breaches |
| --- | --- | --- | --- | --- |
| `full --routers 30 --seed 619836203` | cbd0a50 | 0.6 | 13,300 | None |
| `holders`, `steady`, and `overload --seed 10` | cbd0a50 | 0.4 | 1,291 | None. On a busier machine, up to 6 uploads in `overload` took 30 to 41 s |
| `return --seed 90031523` | cbd0a50 | 0.4 | 1,467 | **answered** 13 |
| `full --routers 30 --seed 694090879` | 768b3ec | 2.5 | 13,290 | None |
| `uneven --seed 4410982` | 768b3ec | 4.0 | 10,536 | None. Two earlier runs on busy machines had 3 and 5 late uploads |
| `rough --seed 4410982` | 768b3ec | 5.0 | 10,668 | **answered** 112, **survives** 7 |
| `followers --seed 9` | 768b3ec | 7.3 | 4,549 | **in-step** 38, **served** 26. At a wait of 2.6, an earlier commit had **in-step** 1 |
| `return-tcp` and `seizure` | 768b3ec | 1.7 to 2.7 | 1,923 | None |
| `upgrade` and `upgrade-first`, each from 0.2 and from 0.1.2 | 768b3ec | 1.0 to 3.1 | 7,207 | None |
| `power-loss` | 768b3ec | 8.9 | 7,476 | None in six cuts, the nearest of which came 50 ms after a claim was saved |
| `full --routers 30 --seed 619836203`, starved | 768b3ec | 12 | 13,101 | **answered** 263, **survives** 3, **takeover** 3, **invited** 3 |
| `steady`, on a busy machine | 768b3ec | 2.0 | 544 | **survives** 9 |

- **In `return`,** one reader makes 120 requests in 5 s, across the end of an outage. Its router can take the slow answers for an overload, and refuse the oldest. The cause is not fully known.
- **In `rough`,** links are asked for more than they carry. Most late requests are uploads, and the resets are at sites with two holders.
- **In `followers`,** a follower serves old files when copying cannot keep up. A 3 MB file that changes every 8 s on busy links may never arrive.
- **Starved routers** answer late, refuse and reset. The **invited** breaches are strangers whom their own routers refused early, as overloaded.

Several machines have run only earlier commits of this release. On three or four virtual machines with 4 cores each and an MTU of 1,500, those too gave no wrong answer.

## On the way to 0.3.1

Runs during the work found three faults, each mended before the last runs. A reader's backlog [drained slowly after an outage](backlogs.md#the-end-of-an-outage), and its window [could stay at 2](backlogs.md#a-window-that-stayed-at-2).
Followers of a first holder that still ran 0.3.0 stopped copying (31 stale readings). `return` was run five times on as many commits: 1 late; 42 late or refused; 20 refused by a starved router; clean; and 3 late on the last.

The audit also refused a change to the lab's checker. We had dated a probed outage from the probe before it, since a probe that was half a second late, 9 s after a failure, had counted as an outage of 10 s.
Two planted faults then passed that had been caught before. The figure keeps the new dating, and the verdict on promise 3 has the old (97543b7).

### Every run before the last

All had five cores. Those marked * shared them with another plan, which five cores do not carry well.

| Plan | Commit | Wait | Breaches |
| --- | --- | --- | --- |
| `return --seed 90031523` | 668950b, d3401a5, 6649d28*, a190ed4 | 1.1, 1.8, 6.3, 1.4 | **answered** 1, 42, 20 and 0 |
| `rough --seed 4410982` | 9b9967c, a190ed4 | 2.5, 2.5 | **answered** 137 and **survives** 5; **answered** 67 and **takeover** 2. A run on 668950b* was stopped, to free the cores |
| `uneven --seed 4410982` | 668950b*, 9b9967c | 9.2, 2.5 | **answered** 53, **survives** 1 and **takeover** 1; none |
| `followers --seed 9` | 668950b*, d3401a5, 6649d28 | 2.3, 1.3, 1.3 | **in-step** 12, 4 and 0 |
| `upgrade-followers --seed 9` | 668950b*, d3401a5, 6649d28* | 7.6, 1.0, 2.2 | **served** 14; **in-step** 31; none |
| `steady`, `overload`, `upgrade-beside`, `old-disks` | 668950b* | 1.7 to 3.3 | None |
| `old-disks`, and `full` beside 0.3.0 | 9b9967c | 0.4, 1.8 | None |
| `holders`, `return-tcp`, `seizure`, and `old-disks` beside 0.3.0 | d3401a5 | 0.3 to 2.1 | None |

`upgrade-first` takes a link between two releases for cut, which would have excused everything between 0.3.0 and 0.3.1. `upgrade-beside` and `upgrade-followers` excuse none.

`old-disks` at first passed 0.3.0, which reopens a closed port. The owner left 12 s after closing it, and the check owes nothing until a friend has had 15 s to hear.
With 21 s, 0.3.0 has **revoked** 1,414 of 1,484, and 0.3.1 none. **forward** has been seen to fail only on a planted record.

## The results of 0.3.1

These are single runs of commit a95b014, which has the release's code, on one shared machine with 32 cores, and several at a time. The last two ran on four virtual machines with 4 cores each.
*Wait* is the routers' time spent waiting for a processor, divided by their running time.

**No run gave a wrong byte, reached a wrong holder, let in a revoked link, served a held-back file or lost a claim.** Four broke a promise of time, and one of those also reset connections.

| Plan | Wait | Requests | Breaches |
| --- | --- | --- | --- |
| `full --routers 30 --seed 442319184` | 4.6 | 13,158 | None |
| `uneven --seed 4410982` | 1.7 | 10,617 | None |
| `followers --seed 9` | 2.0 | 4,667 | None |
| `holders`, `steady`, `seizure`, `old-disks` and `return-tcp` | 0.4 to 3.0 | 4,634 | None |
| `upgrade` and `upgrade-first`, each from 0.2 and from 0.1.2 | 0.7 to 0.9 | 7,257 | None |
| `full`, `old-disks` and `upgrade-beside`, beside 0.3.0 | 0.5 to 2.2 | 15,283 | None |
| `overload --seed 10` | 0.6 | 415 | **answered** 1 |
| `return --seed 90031523` | 2.0 | 1,476 | **answered** 3 |
| `rough --seed 4410982` | 2.1 | 10,500 | **answered** 123, **survives** 2, **takeover** 2 |
| `upgrade-followers --seed 9`, beside 0.3.0 | 1.1 | 4,727 | **in-step** 26 |
| `full --seed 937454208`, 40 routers on four machines | 2.2 | 17,696 | None |
| `outside --seed 5150321`, on four machines that were split, paused and lost power | 1.2 | 9,071 | None |

- **In `overload` and `rough`,** links are asked for more than they carry. The late requests are mostly uploads, whose bodies crawl. All four resets are at a site with two holders.
  Two downloads had been silent for 44 s, and were reset when the other holder answered differently. Two pages were reset when their holder restarted, before the other had been asked.
- **In `return`,** three requests took 34 to 42 s. Their site had just returned behind a link with a round trip of 1.2 s and 5% loss. Its first visitor arrived 18 s after that link came up, and others up to 25 s later. Why is not known.
- **In `upgrade-followers`,** a follower that ran 0.3.0 did not copy a changed page in the 30 s before it was paused, and later served it as the only holder. Whether its newer first holder played a part is not known.
- **Starved routers** answer late, refuse and reset.
