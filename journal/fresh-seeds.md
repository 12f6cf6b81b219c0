# The audit on fresh seeds

The 26 plans had 71 runs on new random seeds, at commits from 7c4f6dd5 to 1005019e, and 63 passed. Seven plans lack a third seed.

They had 8 to 12 cores, with four or five routers a core at most. Go tests ran beside some first seeds. Each cell has the share of their time for which the routers waited for a processor, on average.
Over a quarter counts as starved, so `full` has yet to run with cores to spare. *Known* counts the breaches that passed under an open bug's name.

| Plan | First seed | Second | Third |
| --- | --- | --- | --- |
| `clients` | 838290199: passed, 1%, 1 known | 652638006: passed, 2% | 732072121: passed, 1% |
| `crowds` | 910565742: **failed**, 2%, 1 known | 841551610: **failed**, 5%, 5 known | Not run |
| `dark` | 869359912: passed, 2% | 114420251: passed, 2% | 356423243: passed, 1% |
| `disks` | 624085325: passed, 8% | 850222302: passed, 3% | 714817722: passed, 4% |
| `followers` | 140031608: **failed**, 10% | 961563670: passed, 6% | Not run |
| `full` | 676006016: passed, 31%, starved, 4 known | 359068376: passed, 26%, starved, 7 known | Not run |
| `histories` | 356309354: passed, 7% | 902648591: passed, 3% | 511072313: passed, 1% |
| `holders` | 134575937: passed, 3% | 789150669: passed, 2% | 378229835: passed, 1% |
| `inboxes` | 994643666: **failed**, 2% | 159609285: passed, 3%, 1 known | 179374625: passed, 1% |
| `invitations` | 468580041: passed, 1% | 376234951: passed, 0% | 607862275: passed, 1% |
| `merges` | 550245074: **failed**, 2% | 626233481: passed, 6% | 224173755: passed, 1% |
| `old-disks` | 525910742: passed, 2% | 243657147: passed, 1% | 435118945: passed, 3% |
| `outside` | 992708183: passed, 21% | 668859621: passed, 16% | Not run |
| `outside-inboxes` | 837957702: **failed**, 2% | 703788309: passed, 3% | Not run |
| `overload` | 863053517: passed, 3% | 127981334: passed, 2%, 1 known | 927906644: passed, 2%, 13 known |
| `return` | 260535819: passed, 1% | 959547882: passed, 1% | 428140088: passed, 1% |
| `return-tcp` | 260095317: passed, 1% | 325176891: passed, 3% | 102196729: passed, 1% |
| `rough` | 726796811: **failed**, 21%, 59 known | 423931273: **failed**, 19%, 145 known | Not run |
| `seizure` | 473357688: passed, 2% | 968549771: passed, 2% | 761830467: passed, 2% |
| `short` | 849945117: passed, 5% | 384862326: passed, 12% | 437889958: passed, 4% |
| `steady` | 318012231: passed, 9% | 823363749: passed, 19% | 342561519: passed, 8% |
| `uneven` | 671637270: passed, 17%, 2 known | 531637710: passed, 14% | Not run |
| `upgrade` | 955392333: passed, 5% | 569325749: passed, 9% | 878282459: passed, 2% |
| `upgrade-first` | 525112485: passed, 6% | 660324292: passed, 5% | 564987997: passed, 2% |
| `upgrade-followers` | 340770387: passed, 8% | 821656128: passed, 4% | 220992398: passed, 3% |
| `visits` | 509163848: passed, 2% | 305814344: passed, 1% | 169637909: passed, 1% |

## Failures and replays

A seed fixes the graph and the faults, but not the requests, so a replay can differ.

| Plan and seed | Breaches | Entry | Replays |
| --- | --- | --- | --- |
| `merges` 283865580, an earlier seed | 1 mirror of 56 | [Fixed](bugs/follower-refuses-rivals-too-soon.md) | One passed. |
| `merges` 573364221, an earlier seed | None | Its earlier refusal of a held-back page did not recur, and is not traced. | None |
| `merges` 550245074 | 1 mirror of 58 | [The audit's fault](bugs/audit-forgets-a-first-holders-catch-up.md) | Its record now passes. |
| `crowds` 910565742 | 3 late of 3,158 | [Fixed](bugs/dead-streams-hold-up-a-busy-site.md) | Without the fix, 145 and 0 were late or refused. With it, 45, 0 and 1 were. |
| `crowds` 841551610 | 56 late or refused of 2,577 | These and the 45 look like [a full leg](bugs/crowd-exceeds-one-leg.md) and [its backlog](bugs/big-owner-backlog.md), but were not traced singly. | None |
| `followers` 140031608 | 3 late of 2,400 | [Open](bugs/follower-refuses-page-as-first-returns.md) | None |
| `inboxes` 994643666 | A rekey kept failing. | [Open](bugs/slow-witnesses-fail-a-rekey.md) | Two passed, and one of those met the bug again. |
| `outside-inboxes` 837957702 | 3 sendings of 168 | [The audit's fault](bugs/audit-misses-a-nearly-full-disk.md) | One failed after a first fix, and its record now passes. |
| `rough` 726796811 | 11 refused of 7,625 | [Open](bugs/crowd-exceeds-one-leg.md) | None |
| `rough` 423931273 | 9 of **survives** and **takeover**; 62 of **answered** in 6,196 | The 9 are [new and open](bugs/slow-holder-finishes-no-answer.md). The 62 were not traced singly. Those printed look like [full legs](bugs/crowd-exceeds-one-leg.md). | None |

## Earlier runs

Eighteen plans ran once each at f66920cf, on new seeds. They had four cores of a busy machine, which is too few for the larger ones.

| Plan | Seed | Result |
| --- | --- | --- |
| `inboxes` | 625201372 | Passed |
| `histories` | 896441253 | Passed |
| `merges` | 573364221 | **Failed** |
| `old-disks` | 957630050 | Passed |
| `holders` | 362572383 | Passed |
| `invitations` | 127136202 | Passed |
| `seizure` | 234436431 | Passed |
| `visits` | 907023863 | Passed |
| `upgrade` | 771342043 | Passed |
| `return-tcp` | 485423929 | **Failed** |
| `short` | 470940622 | Passed |
| `clients` | 844790976 | Passed |
| `disks` | 265167227 | Passed |
| `return` | 623394822 | Passed |
| `followers` | 833193821 | Passed |
| `upgrade-first` | 989175278 | Passed |
| `steady` | 157707079 | Passed |
| `overload` | 487811445 | Passed |

`merges` showed [a new bug](bugs/old-disk-waits-for-every-follower.md), which an excuse had mostly hidden. `return-tcp` had 14 late answers of 720 and two broken connections of 815, with 32 routers that waited twice as long as they ran. It has since been [fixed](bugs/starved-returns-by-tcp-are-late.md).

## Excuses

- Any failure in the 15 s after a follower's return to an old disk used to pass unseen. Only refusals do now, under that bug's name.
- Any late or failed upload passed if the plan had thin links. It must now have reached its service in time, and still be under way when it is due.
- `upgrade-followers` is back in CI, for releases that cannot talk. Two thirds of the mesh upgrade first, and part each kind of holder from the other. Its second run showed [another bug](bugs/restarted-follower-refuses-an-edit.md).

## The eight failures again

The seeds that had failed for an open or untraced cause were played once more, on a machine that was busy with other work. So `full` has still not run with cores to spare.
Each breach that no open bug's rule covered was set beside its site's other requests of that time.

| Plan and seed | Commit, cores and time waited | Result |
| --- | --- | --- |
| `full` 512274169, a new seed | 1a8d6743, 8, 25% | Passed, with 17,721 requests and 3 known breaches |
| `crowds` 841551610 | 0.6.0, 4, 26% | **Failed**, with 128 of 2,963 late or refused |
| `followers` 140031608 | 1a8d6743, 8, 15% | Passed. [Its bug](bugs/follower-refuses-page-as-first-returns.md) stays open |
| `inboxes` 994643666, three times | 0.6.0, shared, starved | No rekey met the bug. They show that [witnesses are drawn evenly](bugs/slow-witnesses-fail-a-rekey.md) |
| `rough` 726796811 | 1a8d6743, 8, 27% | Passed, with 10 known breaches |
| `rough` 423931273 | 1a8d6743, 8, 29% | **Failed**, with 67 breaches beside 146 known ones |

In `crowds`, each site is asked for nearly four times what its line carries, and shelves carry the rest. No request that was made in the first 35 s failed. Most failures followed a restart or a rekey of the site, when readers at times got under a tenth of what they asked for.
Most refusals that can carry a reason said that something was overloaded. We infer that the shelves had to be filled again through [the one leg](bugs/crowd-exceeds-one-leg.md): the record does not show shelves.

In `rough`, 49 requests failed after 27 to 52 s, and 47 of them never reached a program. All were for four sites. Three of those share a router with a site that has two routers, or are one, and such sites are among the few that get 30% of the load. At the fourth, pages took a median of over 70 s then. That is [a full leg](bugs/crowd-exceeds-one-leg.md).
The other 18 breaches were of answers at the two sites with two routers, which were reset after 25 s of silence or more. That is [a slow second holder](bugs/slow-holder-finishes-no-answer.md). Both bugs have failing tests, and neither got an excuse in the audit.

The two failures that were the audit's own had been fixed already. Two more of its faults showed since: [a stopping friend](bugs/audit-counts-a-stopping-friend-as-gone.md) and [an instant's link between two releases](bugs/audit-joins-two-releases-for-an-instant.md).

### The upgrade from 0.6.0

| Commit | `upgrade-first` | `upgrade-followers` |
| --- | --- | --- |
| 06fd7ace, beside a cold build on the same cores | **Failed**, starved | **Failed**, starved |
| 66ef1bf8, twice | **Failed** both times: the audit took a link's longer form for another link | **Failed** both times. Once a lone follower did not serve for 50 s, which was not traced, and a page that names its author was refused for 7 s as the first holder returned. Once the audit joined two releases |
| b5611733, with arbiters | Passed | Passed, with 127 known breaches, 116 of them put down to starvation |
| f5e3c4bf | Passed | Passed, with no breach |

## After 0.7.0

These runs had five cores, which tests at the lowest priority shared. Each cell has the time that routers waited for a processor, as a multiple of the time that they ran. So none had cores to spare.
Only the two failed runs on fresh seeds had a breach under a known bug's name.

| Plan | First seed | Second |
| --- | --- | --- |
| `crowds` | 748799628: passed, 1.1 | 619655697: passed, 1.4 |
| `full` | 572132088: **failed**, 11.5 | Not run |
| `histories` | 4366612: passed, 1.3 | 680650553: passed, 2.8 |
| `inboxes` | 499512528: passed, 1.0 | 954369445: passed, 1.6 |
| `merges` | 1040202138: **failed**, 2.5 | 35143274: passed, 1.4 |
| `old-disks` | 643808574: passed, 2.4 | 683644956: passed, 1.8 |
| `seizure` | 498928733: passed, 2.0 | 703606164: passed, 1.5 |

`merges` showed [a new bug](bugs/edit-after-a-full-disk-is-refused.md).

`full` needs six free cores, and collapsed on these. It had 2,217 late or failed requests of 6,565, of which 292 were not put down to [starvation](bugs/starved-routers-refuse-and-reset.md), and those were not traced singly.
Another 33 with a stranger's link failed too soon. The eight that were printed ended after 12 to 25 s, most with word of an overload. One connection was reset only 70 s after its link was revoked, but its last byte had come before that command ended. No check of bytes or claims failed.

### The upgrade from 0.7.0

| Form of the plans, with seed 9 | `upgrade-followers` | `upgrade-first` |
| --- | --- | --- |
| With links between the releases counted as cut, as for 0.6.0 | **Failed**, 9.7 | Stopped before its end |
| With no link counted as cut | Passed 4 of 4, 1.3 to 2.1 | Passed 3 of 3, 0.6 to 0.9 |

The first form is wrong for releases that talk. Its 43 old versions were under 4 s old where printed, from a time in which the record cut the follower off. Its ten refusals were of the file of 3 MiB where printed, on starved routers, and were not traced.
That starvation was our own: a job in a session of its own gets a share of the processors whatever its priority. `followers` with seed 9 passed once without [the excuses that have gone](bugs/audit-excuses.md).
