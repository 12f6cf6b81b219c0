# pages-move-a-slow-entry-or-guard

State: fixed. Rank 2. Harm: exposure.

If an owner's line suddenly becomes far slower, and its modem can queue seconds of traffic, a reader's requests could at times make that owner change its guard. That gives observers another chance.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** In virtual time, 32 pictures fill a line of 128 kbit/s, or one that has just fallen from 20 Mbit/s to 256 kbit/s. Its buffer has no bound. It is the reader's or the owner's, in 72 cases each.

| Rule | The entry moved | The guard moved |
| --- | --- | --- |
| Before | 4 | 3 |
| A probe is excused while its leg's sessions get further than it has | 0 | 3 |
| So is a test, while the guard's leg carries sessions | 0 | 2 |
| A test, like a probe, waits for 64 round trips of the guard's first link before an idle link counts against it | 0 | 1 |
| Both also wait for four rounds of the requests on that link | 0 | 1 |

The last rule matters with 96 pictures, where a round takes 7 s. On 19 slow owners, it took the faults that they found with their guards from 150 to 1, and the moves from 1 to 0. Of 36 cases with 96 pictures on both kinds of line, a guard moved in one and no entry did.
In one more case of 32 pictures, under each rule, they had not all come after four minutes. It ends after 5 min 17 s.

**Cause.** A probe or a test waited behind the pages, while a leg on an idle link was quick, and a sound guard was condemned. In the two cases that are left, the tunnel put 35 s and 100 s of data into the line's buffer.
A bound on the buffer does not end that. Of 45 cases with a line that has just fallen, the guard moved in one with a buffer of 3 s and in two with 10 s. The buffer stayed full, and a probe or a test got no answer for 30 s.
A leg that is silent for over 30 s is given up, as it must be if the site is to come back in time. So that part was the tunnel's to mend.

**Fix.** First came the table's rules. An excuse by sessions lasts 16 s at most, since a dropper could pass one session of its own. The two waits rest on what the router measures itself.

The tunnel now [finds a line's new rate within a second](../crowded-lines.md#a-line-that-has-just-become-slow), and a probe also waits for four of the link's longest recent round trips. Of 48 cases with 96 pictures, the guard moved in one, against three. With other changes of the same hour it moved in five, and in none of 88 cases with 32 pictures.
In the two of those that we traced, the line's buffer was empty again. The guard itself condemned the leg, since two pings had overtaken a probe whose echo was 9 to 13 s late. We suppose that it waited among the owner's pages.

Pings could also overtake a guard's probe on a full link, and condemn the leg. They no longer count once a session has got further. With 96 pictures on a line that has just fallen, the guard had moved in 2 of 32 draws, and now does in 1 of 112.

The last cause lay at the owner's friend. The owner's first flight held its acknowledgements up for 5 s, and the friend's tunnel took their slow pace for that of its own packets.
It cut its rate from 33,819 to 361 bytes a second, and needed 18 s to recover, while echoes and pongs waited behind 130 kB of retried hellos. That pace now goes by the receiver's clock, which a queue on the way back does not touch.
Of 120 cases with 32 or 96 pictures, the guard had moved in 2, and now does in none. With early requests it moved in none of 112. In four of those the full site refused a picture.

**Tried and failed.**

| Change | Result |
| --- | --- |
| Probes that do not queue behind pages: each flow's first turn goes before all later turns | With 96 pictures, the guard moved at 19 of 19 slow owners, against 1. It cannot help where the queue is in the modem either |
| A standby is excused by its sibling's sessions | 23 faults, but 3 moves of 19 |
| No leg behind another friend counts for 1,000 round trips | A friend that swallows everything would stay for half a minute |

[Earlier tries](../mechanism-tests.md#what-the-search-found) have more.

**Cost.** A dropper that lets some sessions through is left up to 16 s later. A guard that drops sessions is left only 64 round trips of the first link after the test's second ping, which is 6.4 s at 100 ms, and never over 30 s.
The tests of `lab/hostile` pass as before.

**Runs.** These compare 359256e with these waits and [the new rules for entries](swallowed-controls-move-an-entry.md), on seed 1. Other changes of the same hour are in the second column too.

| Simulated run | Before | After |
| --- | --- | --- |
| [Leak study](../figures/leaks.md#runs) N: a busy owner is named | 3.5% (2.3 to 5.2) | 3.6% (2.5 to 5.3) |
| Leak study I: an owner by fetching; a reader by its site | 4.5%; 5.3% | 4.5%; 5.3% |
| `drop-entry`, `drop-guard`, `drop-sessions` and `black-hole` among 300 routers: fetches failed, of 2,729 each | 0 | 0 |
| Their slowest hundredth, in seconds | 7.6, 6.3, 6.4, 7.6 | 8.5, 6.3, 6.5, 8.3 |
| The ring of islands: longest loop; worst repair | Not run | None; 7.4 s |

**Test.** `slowlines.TestAProbeThatWaitsBehindPicturesMovesNoEntry`, `slowlines.TestATestThatWaitsInAFullLineMovesNoGuard` and `slowlines.TestAProbeThatWaitsForItsTurnMovesNoGuard` each fail without their rule. `node.TestARemoteOwnerLeavesAGuardThatAnswersProbesAndDropsSessions` failed while the wait had no bound.
`slowlines.TestPicturesThatFillANarrowLineMoveNoEntryOrGuard` plays 28 cases of 32 pictures, which must all pass. `slowlines.TestPicturesMoveNoEntryOrGuardWhateverTheDraws` plays eight cases of 96. Both cases of `slowlines.TestAFullUplinkDoesNotThrottleTheWayIn` fail without the last change.
