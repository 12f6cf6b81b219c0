# One kind of inquiry for entries, guards and friends

**Problem.** Four faults kept a site or a reader out for good, each shown by a test in virtual time: [a friend that draws all routes and drops them](bugs/black-hole-keeps-an-owner-out.md),
[a guard that cuts pages off](bugs/hostile-guards-keep-a-site-down.md), [guards that drop records](bugs/saving-a-claim-has-no-bound.md) and [an entry that drops one site's hellos](bugs/choosy-entry-keeps-a-reader-out.md).
No cure may let a reader change an owner's guard or metrics, since that would help to name it.

**Chosen.** Tests, records and late retries all travel as controls, sealed to a random door. A failure starts an inquiry, and only controls decide it. That replaces the reader's two inquiries, and the call and the tag for posts.

## Probes at fixed times

The plan was for every router to send a page through each friend and guard at fixed times. It was not built, for two reasons.

- By arithmetic, one page a minute through one guard, over nine links, is 8.6 kB/s for the average router. The budget was 1 kB/s. An inquiry costs an idle router nothing.
- A fixed time does not keep a reader from the verdict, since a crowd can simply last until the probe comes. What matters is that load cannot make a test fail.

## Keeping load out of the verdict

An owner's honest friend has one slow way on, and a crowd asks for 100 or 1,000 pages of 3 or 50 KiB at once.

| A friend is shunned | Crowds of four that set it off at 64 kbit/s | At 256 kbit/s | At 1 Mbit/s |
| --- | --- | --- | --- |
| After 8 s of silent legs (an earlier try, on another mesh) | 3 | 1 | 0 |
| After eleven controls are lost in 30 s | 1 | 1 | 0 |
| The same, once the router's own backlog must have drained | 0 | 0 | Not run |
| **The same in 20 s,** beside [a window on the leg](admission.md) | 0 | 0 | 0 |

We had expected half a minute to be enough. But the first bytes of every page go ahead of a control, and stay queued after their flows have closed.
So a router counts 1.25 s for each branch of its own legs, which is 5 KiB at 32 kbit/s. An echo clears that count whenever it passes 20 s, or a busy site would never leave a black hole.
The first such check was a ping, sent as a branch arrived. That was an unpadded reaction, which `node.TestAFriendCannotProvokeAnUnpaddedReaction` caught.

A way on that is slower still, or that others' traffic jams for 20 s in all directions, can get a friend shunned.

A page counts against a guard only if the far door replied and the echo then fell silent. A crowd can make a guard refuse calls, and a queue still gives a trickle.

## What the guard that cuts pages needed

The test was run on 20 draws, and the last row on 40. Its router also spoils the pages that it only forwards.

| Added | Draws that pass |
| --- | --- |
| The guard is convicted | Not the first: heralds kept choosing it, since it brought replies |
| It gets no more answers | 14 |
| A stream whose flows keep breaking takes other paths. Each break had counted as a first try | 15 |
| A leg's page probe goes on a branch that the door starts, as a visit does | 19 |
| A leg that spoiled a page must pass a page again | All 40 |

With 30 s of controls, a site behind a black hole was back after 34 to 61 s in 20 draws. The count of the backlog made it safe to cut that to 20 s, and all 20 are then back within a minute.
Claims were saved within two minutes in all 20 draws, and a page got past the choosy entry in 12.6 to 13.3 s.

Hiding the fifth hello, and not the eighth, got past that entry in 6.9 s. But the fifth is often the first through a new entry, and the slowest 1% of `drop-entry` rose by 0.5 s on each of three seeds.

## Hostile trials and leaks

These are the slowest 1% in seconds, on seeds 1 to 3 of [the hostile trials](figures/hostile.md). The middle column differs from the first only by an early form of this change. The last also has the other changes of those hours.

| Misdeed | 8bde635 | With inquiries | ad1d428 |
| --- | --- | --- | --- |
| `drop-guard` | 3.9, 6.2, 4.4 | 5.0, 5.5, 4.3 | 6.3, 6.3, 5.6 |
| `drop-entry` | 7.4, 7.2, 7.5 | 7.3, 7.1, 7.4 | 7.2, 7.0, 7.4 |
| `black-hole` | 31.1, 7.4, 5.4; 10 failed | 6.1, 6.4, 4.3; 9 failed | 7.4, 5.9, 4.9; 9 failed |
| `drop-bulk` | 31.3, 29.0, 11.9 | 35.9, 29.7, 14.1 | 11.2, 11.2, 9.1 |
| `drop-sessions` | 6.3, 4.8, 4.1 | 5.2, 4.6, 4.6 | 6.1, 4.1, 4.4 |
| `drop-transit` | 5.5, 5.5, 4.4 | 4.0, 4.0, 4.7 | 4.7, 4.0, 4.0 |
| `deaf` | 9.5, 8.6, 7.3; 2 failed | 7.8, 7.6, 6.9; 2 failed | 8.7, 7.7, 6.5; 5 failed |
| `drop-herald` | 1.8, 0.9, 1.1 | 1.9, 0.9, 1.0 | 1.8, 1.0, 1.0 |
| `swallow-reply` | 0.9, 0.9, 0.9 | 0.9, 0.9, 0.9 | 0.9, 0.9, 1.0 |
| `lie` | 3.9, 3.9, 3.9 | 3.8, 3.7, 3.7 | 4.1, 3.7, 3.9 |

Just before inquiries were merged, `drop-guard` gave 5.2, 6.4 and 5.4 s, and `deaf` 10.3 and 17.9 s on two seeds, also with 5 failed.

Inquiries made `drop-bulk` a little worse, and showed how bad it already was. Sessions that were cut at 2 kB got just further than the leg's probe, and so excused it for 16 s. Now only bytes past a page's start do.

The nine pages that `black-hole` still loses are of one seed. Two of its owners kept losing their legs behind all their friends, while most of those friends passed a control now and then.
We infer that their near doors lie behind black holes further on. An inquiry finds only a friend that drops everything.

| [Leak study](figures/leaks.md#runs), seed 1: named, in % | 8bde635 | With inquiries |
| --- | --- | --- |
| I: an owner by fetching; by flows; by routing | 4.3; 0.06; 0.12 | 4.4; 0.08; 0.12 |
| I: a reader by its site | 5.6 | 5.7 |
| N: an owner; a busy one | 4.3; 3.7 | 3.9; 3.5 |
| C: by fetching; also by polling | 7.6; 12.0 | 7.3; 12.1 |
| D: by traffic; by uptime | 0; 1.0 | 0; 1.1 |
| E: by flows | 1.2 | 1.1 |

Each difference lies within the 95% intervals.

## What was not replaced

- **Polls and tests** find a guard that passes calls and drops visits. A guard can always tell a control from a visit, and [visits at fixed times named owners](polls.md).
- **A leg's probes** tell a bad path from a bad door, and so save drawing a door for each dropper on the way.
- **Dead ends** are about an honest friend whose routes lead back. Its traffic arrives, so no control can find it.
