# Fault scripts, hostile trials and fuzzing before 0.5

The fault scripts are 144 programs, kept outside the repository, that drive real routers from outside. Most were written to show one bug of an earlier release.
This is their first whole run against 0.5. No run gave a wrong byte, admitted a revoked link or showed a leak.

## The first run

At 0d5b38d1, with seven scripts at once on three cores, 136 passed and 8 failed. Each is meant to have two cores, so the routers were often starved.

| The script's subject | It found | Cause | Outcome |
| --- | --- | --- | --- |
| Requests under load and random faults | 4 breaches in 6,050 requests | [Catching up](#catching-up-after-a-long-outage) | One cause is fixed |
| An idle router past its cap | 1.4 GB a month, where 1 is allowed | [Witnesses](#an-idle-router-past-its-cap) | It still fails |
| A second upgrade, after going back to 0.3.0 | The site served nothing | [It mixes releases](#going-back) | It still fails, as does its closest copy |
| A folder's history | 12 answers that were 40 to 56 s old | The edits were made while the first holder was dead | It has [a reviewed copy](audit-0.5.md) |
| A capped owner's cut-off guard | No page for 120 s | A stated limit | It is expected to fail |
| A Go program that ends | All 40 visits went to one holder, so it gave up | A visitor now stays with its holder | A copy with 40 proxy users passes |
| An owner that upgrades first | It could not read `claims.db` | The new format | A copy passes, twice. It finds no heralds listed, as the original does on 0.4.0. The second time it also had to find those of another block |
| A revocation that the mesh has not heard | `link remove` exited with an error | That is now intended | A copy that demands the error passes |

A model that wrote none of the last three copies read them, and found them as strict.

### Catching up after a long outage

A site's only holder was away for 35 s and lost its disk. Three downloads with no stated length then stayed silent for over 30 s after its return.
Those that broke did so 25 s after they had asked again. We first blamed the starved test server, which sent at under half its rate. But a second run had the same 25 s for an answer that needed about 10 s to catch up.

The 25 s for catching up counted from the start of the silence, so after a long outage only the least try of 9 s was left. The connection then waited 25 s for its own holder all the same.
Now the answer has those 25 s. `fetch.TestAfterALongOutageAnAnswerMayCatchUpForAsLongAsItsReaderWaits` fails without the fix.
Those readers also took 14 to 17 s to notice that the site was back. That is unchanged, so an answer that needs most of the 25 s can still breach the script's 30 s.
The first run's fourth breach was an answer that had taken 27 s to get as far, which is past the stated limit.

| Commit | Seed | Requests | Faults | Routers' wait for a processor, for each second that they ran | Breaches |
| --- | --- | --- | --- | --- | --- |
| 0d5b38d1 | 719281 | 6,050 | 30 | 11.6 s | 3 silences, 1 takeover |
| 0d5b38d1 | 719281 | 6,192 | 39 | 9.6 s | 3 silences, 55 early failures |
| 0d5b38d1 | 404054 | 6,137 | 22 | 11.2 s | None |
| b281dad6, with the fix | 719281 | 6,024 | 35 | 2.4 s | None |

A seed fixes the mesh and not the faults, so the last run does not prove the fix.

The 55 early failures were all at routers that had had no friend for 15 s, which now tell their readers so. The script predates that, and fails whenever it isolates a router for so long.
Our first copy of its checker excused such an answer until 11 s after the links were mended. Review found that looser than the audit's 2 s. With 2 s, one of the 55 remains: an uploading client that did not read, and saw its connection end 9 s after the mend.

### An idle router past its cap

The script counts seconds 10 to 40 of a router's life, and scales that to a month. Its mesh is a star around the capped router, which relays nothing, so no majority of witnesses can be reached.
A trace showed 5 kB at 5, 9, 17 and 33 s, which are the times of [the witnesses' rounds](../internal/core/witness/witness.go). Their wait doubles up to five minutes.
Three spans of 280 s, from the tenth second on, gave 0.65, 0.46 and 0.48 GB a month.

Waiting a minute after the second round would pass the script. It was not built: it would save 15 kB for each start, and leave a wrong clock uncorrected for longer.

### Going back

The script upgrades one router among friends of 0.3.0, with which 0.5 cannot talk. In these copies the whole mesh changes whenever 0.5 comes or goes. The member takes back a friend and a port in the second step, and adds them again in the third.

| Releases | After the last upgrade |
| --- | --- |
| 0.3.0, 0.4.0, 0.3.0, 0.5 | Both are kept |
| 0.4.0, 0.5, 0.4.0, 0.5 | Both are kept |
| 0.3.0, 0.5, 0.3.0, 0.5 | Both are taken back again, in two runs of two, and `wick status` names them |

[The old fix](bugs/second-upgrade-drops-friend-and-site.md) needs 0.3.0 to hear the notices. Without that, its directory looks like an old disk.

## The second run

At 3410e3b4, the final product, with 14 scripts at once on six cores, 140 of 142 passed. It left out the stated limit and one script that takes half an hour.
It used the copies above, and for the second upgrade the one that starts from 0.4.0.

- The idle router failed again, with 1.1 GB a month.
- A script on recovery from overload failed, which had passed in the first run. It measured a capacity of 145 pages a second. At 60% of that, 30 s after the overload, the median was 4.9 s, and 507 of 1,302 pages failed.
  The other scripts may have taken away the capacity that it had measured, but that was not shown.

## Hostile trials

At fbba670c, [the manual's trial](figures/0.5-and-0.6.md) was played with 15 misdeeds and a control, on three seeds. Nothing was stolen, and no loop was seen.
Pages failed only beside `black-hole` (9, on seed 2) and `deaf` (5, on seed 1), as before. [The report](figures/reports/hostile-0.5.txt) has every row.

The seven floods and `flap` ran at b281dad6, on 40 real routers that saturated their two cores. Nothing was stolen, and only `flood-doors` cost pages: 55 of 130.
Played again on two cores, it cost 9 on 0.4.0 and 9 at 3410e3b4. A mesh under an hour old [takes in every door](bugs/minted-doors-hold-up-a-young-mesh.md). It was not played with cores to spare.

`seize-fallbacks` ran at 3410e3b4 in a mesh that splits. No page failed, and the slowest 1% took 46.6 s.
**Its honest control took 49.7 s,** where that had taken 3.7 s at 184021b. So here the wait is not the minter's doing. This was found last and is not traced. The workload's generator has changed since, so the two splits may differ.

## Fuzzing

Reading the changes since 0.4.0 found ten parsers without a target of their own, and each now has one. A first pass of 5,000 inputs each, at 0d5b38d1, was stopped after 55 targets because it was slow.
At fbba670c all 111 targets ran for 22 s with one worker, and the new ones had 30 s more. That made 11 million inputs, and none failed. The slowest target, `owner.FuzzVisit`, tried only 468.
