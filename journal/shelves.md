# Shelves: serving a crowd from a home line

**Gone.** [The depot](depot.md) has replaced them. The commit "depot: share a crowd among the heralds, and delete shelves" removes their code.

**Problem.** Every byte of a site crossed one leg, so a site on 10 Mbit/s served about 16 pages a second. [Wider legs](crowded-sites.md) name more owners.

## Where to keep the bytes

A static model of 9,000 routers gave the rate at which 99% of readers meet no nearly full link, for the median of 100 sites.

| Pieces at | Pages a second | Verdict |
| --- | --- | --- |
| The guard | 160 | Its friends are narrow |
| 8 heralds | 380 | Too few |
| 128 heralds | 1,550 | Hellos then fill the leg. Answers must return by a herald, which splices pieces in. The block needs 120 more tethers and a signed list of them, and must close its shortcuts. Not built |
| All entries | 1,550 | Each starts cold, and knows its reader |
| Doors of each piece's own, from which the reader fetches | Not modelled | Built at 7cde5a4e. An entry with the link can tell the page from the door that is called |
| **Doors of the block's own, chosen by load alone** | Not modelled | One more round trip, and another if that door must first copy the piece |

We had planned the third. The last changes no splice, tether or beacon, and a shelf is not told the block. The holder chooses a door for each answer, so one rule spreads a popular piece and moves readers off a door whose paths are full.
Since that choice ignores the page, an entry needs a shelf as its accomplice, as it would have needed a herald.

**Shelves at the heralds would still be better in two ways.** They add no round trip, for which `crowd-300` misses its target here. And here a reader's first hop sees a short answer and then a second flow, so it knows that the site is crowded, and which it is if only one is.
A crowded site without shelves shows itself too, by its late pages, but less plainly. We kept the smaller mechanism because it could be tested in the time that we had, and not because it won a comparison.

Pieces match only by service, path, offset and bytes. Cutting by content would let a reader test guesses at another's secret.

## The collapse at 9,000 routers

The version of 7cde5a4e carried 300 pages a second among 300 routers. Among 9,000 it failed 55,468 of 62,522, and broke down at about 170 a second; an earlier one failed 24,371. We suspected silent refusals and the retries that follow them.

Counters at the holder, in a mesh of 1,500 that failed alike, showed otherwise. Puts had a window of their own, which shrank whenever one took over 1.5 s. Behind a leg full of pages they took 1.2 to 2.5 s, so one was left, and about one piece was shelved in two seconds.
The leg spent the rest on whole copies of popular pages. Those filled the memory for waiting answers, so requests waited unread, 2,048 of them after 17 s. Refusals and retries began only then.

A put now counts in the leg's window, and takes the turn that its answer would have had. The same run shelved its 50 documents in five seconds, and reached 1,000 pages a second.

## Results

Pages have 50 KiB, the site's links carry 10 Mbit/s, and shelves start cold. No run had a wrong byte. These have 9,000 simulated routers with ideal links, a ramp of 60 s, 20 s at the full rate and a deadline of 20 s. The seed is 2 unless stated.

| Documents | Pages a second | Failed | Slowest 1%, s | With all bodies unique, failed |
| --- | --- | --- | --- | --- |
| 50, Zipf 1 | 800 | 0 of 39,860† | 3.0† | |
| The same | 1,250 | 0 of 62,522; 60† | **6.7**; 13.0† | Not run |
| The same, seed 3 | 1,250 | **297** | **17.8** | |
| The same, seed 1 | 1,250 | **22,547** | Never | |
| 1,000, Zipf 1.5 | 300 | 0 of 15,047; 0† | 2.2; 3.0† | 14,048 |
| The same, 10% unique | 100 | 0 of 5,010; 0† | 2.2; 3.0† | 3,361 of 4,979 |

† The lab then numbered its fetches in a field of its own. That might hold a credential, so each reader's first request waited for the handshake.

From 1fd605f0 on, the guard draws the doors and an order takes 320 bytes in place of 256. Played again with seed 2, the loads of 800, 300 and 100 a second failed none, and took 2.3, 2.3 and 2.2 s. That of 1,250 failed 5, and took **10.4 s**. Seed 1 of `crowd-300` took 4.4 s.

**The target of 1,250 in 3 s is missed.** A connection takes 950 bytes of the leg towards the holder, of which 768 are its padded hello, and 570 back. So 10 Mbit/s carry 1,260 a second, and seed 2 reached that.
The leg of seed 1 levelled off at 4 Mbit/s, and served 500 a second throughout. In seed 3, links elsewhere filled from 980 on. A browser's longer request would lower the ceiling to about 1,000.
Beyond the ceiling, retries fill the ways to the guard: one run fell to 420 a second with its leg half idle. With 300 readers in place of 9,000, each router's own window prevented that, at 1.4 times the ceiling. A reply that says how long to wait was not built.

With 300 real routers, 50 documents, 300 pages a second and a ramp of 20 s, the two builds took turns on an idle machine:

| Build | Failed, of 8,979 | Slowest 1%, s |
| --- | --- | --- |
| Admission alone, 5678e743† | 8,043; 8,316; 8,114 | Never |
| Shelves, c474eed9 | 0; 0; 0 | 2.7; 3.4; 2.7 |

Earlier, admission alone had failed 8,405, 8,507 and 8,215, and the first shelves none, with 3.1, 3.2 and 3.3 s.†

**`crowd-300` misses its 3.5 s.** With 1,000 documents at Zipf 1.5 none failed on five seeds, and the slowest 1% took 4.2, 4.1, 4.1, 5.1 and 4.2 s. An earlier version took 4.5 to 4.9 s.†
To find the cause we shrank its pages to 3,800 bytes, which one leg carries. Sent straight they took 3.2 and 2.9 s on two seeds, and by shelves 4.3 and 4.4 s. So it is the fetch from the shelf.

**Shelves gain nothing in `lanternwick-steady`.** We played its first 90 s with ideal links. With unique bodies, 20 of 10,472 fetches of 1 MiB failed, and 85 of 1,571 of 5 MiB. With 1,000 documents a service at Zipf 1, 19 and 84 did, and 18 and 84 in an earlier run.†
The slowest 1% of pages took 1,215 ms both ways. That is under the target of 1%, but says little of the 2.6% that real routers failed in a whole run, which was not repeated. We did not find out whether few downloads were shelved, or shelves did not help them.

With a tenth of 300 simulated routers hostile and 65 pages a second, the slowest 1% took 2.4 s beside idle ones, 7.9 s if they dropped sessions as heralds, 2.5 s if they kept replies, and 9.0 s if they dropped as entries. None of 2,087 failed.
If they dropped bulk or all sessions in transit, 184 and 1,299 failed. With a twentieth hostile and 12 pages a second, three such misdeeds failed 0, 18 and 12 of 404, against 0, 79 and 78 with unique bodies.

## Leaks

Each figure is the percentage named by the best analysis, with seed 1. `--shared 50` has half of a flood ask for one document. H has `--shared 100`, with and without `--always-shelve`.

| Study | Observers name | Without shelves | With them |
| --- | --- | --- | --- |
| J | A crowded owner | 5.3 | 5.2 |
| N | The same among 1,000 routers, seeds 1 to 3. Calm ones gave 5.1; 7.9; 5.0 | 4.8; 6.1; 4.3 | 5.1; 6.1; 5.0 |
| H | An owner: public; unlisted | 0.23; 0.10 | 0.21; 0.04 |
| H | What a friend reads, by its size | 8.9 | 8.9 |
| H | The same from all observers' links: public; unlisted | 26; 20 | 23; 14 |

J and H were run before the guard drew the doors. The first run of H saw only a third of the visits, since its analysis lost a piece that followed a second round trip, and so it flattered shelves. No analysis uses what a shelf is asked for, or that only a few sites are crowded.

## A holder's processor time

`BenchmarkConnections` in `e2e` asks a holder that has one friend for 2 KiB on each new connection. **The target of 0.5 ms is missed.** At 300 a second, on a busy machine and under the profiler, a program's answer cost it 1.18 ms and a folder's 1.60.

The curve sets a floor of 0.17 ms: three exchanges of 47 µs, and a new key of 31. The holder also derived its day key's public half for each hello, which it no longer does. That saves 31 µs by arithmetic, far less than runs differ by: the next took 1.62 ms, with 11 datagrams a connection where the first had 5.
The profile is flat. System calls take 20%, the curve 16%, collecting garbage 14%, allocating 7%, deriving keys 5% and regular expressions 5%. A hello's three look-ups in the directory are the reader's and come from a cache, so we left them.

On an idle machine, with the builds taking turns, that change showed no gain beyond the noise:

| Milliseconds a connection | Before | After |
| --- | --- | --- |
| A program, 300 a second | 1.23; 1.30; 1.43 | 1.31; 1.52; 1.20 |
| A program, 1,000 | 0.82; 0.94; 0.95 | 0.86; 0.90; 0.86 |
| A folder, 300 | 1.54; 1.70; 1.78 | 1.59; 1.83; 1.62 |
| A folder, 1,000 | 0.90; 1.11; 1.19 | 1.06; 1.15; 0.97 |

## What was wrong at first

- **Puts were bounded by the leg's window without counting in it,** so they shrank it, and answers that were already waiting were never shelved. With 9,000 routers, the pages of the first 12 s took 15 s. The cure was the window that later collapsed.
- **An answer could be shelved at its first request, and was counted by its path.** So a third of unique bodies took puts. It is now counted by its bytes, from two.
- **A page went whole whenever the leg had room just then.** At 1,000 a second, up to 58 such pages starved behind the replies. Pages now stay on shelves while the leg could not carry those that are lent.
- **Every resumed stream counted against a door, and any door could be shunned.** Three doors a second were given up in a mesh that had 158. A reader now says that it has missed, it takes two entries, and about half the doors stay.
- **A popular piece kept its key for ever,** so a revoked reader could go on fetching it. It is now put again under a new key after nine minutes.

## Not done

Answers with no stated length are never shelved. [A reader can tell which pages others have read](bugs/shelves-show-what-others-read.md).
The mends in the last section were not each measured alone, nor were two changes to admission that came with shelves: retries leave half the credit to fresh readers, and a reader backs off once it has been sent away twice.

## The question for more machines

Half the warm-up of one run with 9,000 routers took 11 processor minutes on the busy machine, so that could not play the dozen that were needed. Do shelves hold there as they do among 1,500, and do admission or shelves move leak studies C, H, J and N beyond their noise?
