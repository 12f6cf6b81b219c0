# Time without feedback

## Problem

A door tells its agreed time, because a wrong clock of its own would mark it. That time came from other doors, so nothing tied the mesh to its clocks.
[Forty routers that were set right stayed three days slow](bugs/wrong-time-sticks.md). Any fix must bring clocks back in, and a door's answer must not show more of who or where it is.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| A door tells the median of its friends' clocks and its own | A friend can then put a value of its choice into the answer, and ask every door for it. One friend is enough if the router's clock is wrong, or to move the answer by a second |
| Friends tell their own clocks as they are | A router whose date is wrong signs beacons without day keys, so its friend could name its sites. A small error would match the one that its door shows |
| Those who ask a door tell it their clocks | Anybody can ask as often as they like |
| A router trusts a clock that its system calls synchronised | Whoever can forge NTP on its line then chooses its door's answer. Clocks that were set by hand mend nothing |
| One witness that agrees with a router's clock is enough | A hostile door that has seen the error on a site could find the owner's door |
| A private test of equality between friends | It hides most, but takes about ten curve operations for each friend and start |
| **Friends choose between the router's clock and its witnesses** | Chosen |

## Design

A router goes by its own clock if that is over 30 s from its witnesses, and each of at least two friends bears it out. A friend does so by its agreed time or by its own clock.
Friends never supply a time, so they cannot change the answer of a door whose clock and witnesses are right. For a door with a wrong clock, all friends that are up must join in.

A friend is told the agreed time, shifted by a lasting secret of up to 10 s, and one number below 4,001. That is the router's own clock modulo 4,001 if it is far off, and otherwise a secret decoy.

Doors that are borne out tell the right time whatever their witnesses say. By a model of three witnesses in five, the wrong time dies out once they are 17% of all doors.

## Figures

All are from virtual time, with four friends for each router. First, 40 routers started three days slow, and some were set right and restarted in turn. Each then asked its witnesses again twice, as it does about every 12 hours.
A cell has the routers with a wrong agreed time after each of the three steps, in one run.

| Clocks left wrong | Before | After |
| --- | --- | --- |
| 0 | 40, 40, 40 | 0, 0, 0 |
| 4 | 40, 40, 40 | 16, 2, 0 |
| 10 | 40, 40, 40 | 28, 4, 0 |

Second, three of twelve routers were a day slow, over 60 seeds. Witnesses misled 24 of the 540 right ones before, and none after. None of the 180 slow ones kept its wrong time in either.
So [a rekey beside slow witnesses](bugs/slow-witnesses-fail-a-rekey.md) now takes a router with one friend, or a friend who is misled too.

## Price

- Each friend gets 13 bytes when a tunnel comes up, when the time changes, and hourly.
- A friend who has seen a clock's error on a site can test whether it is this router's. [That is new](bugs/friend-can-test-a-clocks-error.md).
- A mesh can still keep an error of up to 30 s, which friends cannot tell from the secret shift.
- While its witnesses are wrong, a door that is borne out shows its own error, of up to 23 s.
- A decoy bears out a wrong clock by chance one time in 148, and two do so one time in 22,000.
