# Who leaves a full door

**Problem.** A door kept 131,072 tethers for one to three days, and gave a guest no more than the room that was left. Guest names are free, so 32 of
them filled it: an owner that came next got 9 of its 1,200 tethers. Measuring that showed three more costs:

| Cost | Before | Now |
| --- | --- | --- |
| Memory: 1.5 KB for a guarded tether, and about 1 KB more for its leg | About 350 MB, and 131,072 second legs | About 60 MB and 23,000, in a mesh of Lanternwick's size |
| Legs to a herald that refuses them redial every 4 s, in the queue of guests' hellos | 1,000 such legs held a guest up for 550 ms. A full door's would for 78 s | Under 50 ms: they wait in another queue first |
| Each new duty had all duties written again a second later | Up to 16 MB a second | About 65 KiB a second |

The totals are computed from the measured cost of one.

## Options

These were reasoned about, and only the last was built.

| Rule | Why not |
| --- | --- |
| Shares by guest | Names are free |
| Shares by friend alone | Guards carry a stranger's second legs to a herald from every side |
| The absent go first | Cheap to beat by staying, and then it falls on exactly the owners who are away |
| The newest go | Whoever filled the door keeps it |
| The oldest go | One flood clears out every owner |
| **The oldest quarter stays; then by friend, absence and age** | |

An honest door holds a few hundred tethers, so all that came before a flood are seniors. Dropping a tether leaves its leg open: a closed leg comes straight
back, and a first leg that is cut often strays, which would let a stranger buy samples of it. Duties are never dropped, so routes show nothing.

The room follows the blocks for each door because no one number fits. A door of 900 needs 220 tethers, and one of 32 beside 250,000 blocks needs 31,000.

**Left.** Nothing tells a stranger's tether from an owner's. While a flood goes on, a newcomer by the same friend lasts about as long as the flood takes to
put three quarters of the room, 10 s at the door's full pace, and returns at its next keepalive. The quarter that a flood made senior stays for days.

## A guard that repeats hand-overs

A herald kept five tethers with one seal, and 24 in all. But an owner sealed afresh whenever its guard claimed to have lost a tether, so five seals cost nothing.
Remembering each seal would take 461 bytes a tether and end with a restart. Deriving its key from all that it covers takes neither. The herald also drops from the
seal with the most, since five former guards with five copies each were enough too.

With that change `TestDefaultsLeaveOnlyTheFirstHop` failed: `routing-origins` linked 6 of 138 blocks, against 0.6% blind. The seal no longer drew 32 random bytes, so
every block had other heralds. It was luck, in three pairs. Over seeds 1 to 40 the mean was 0.57% before and 0.58% after, and only that run of the 80 tripped. Discarding
32 bytes restored the old result exactly, but that would be choosing a seed. The test now pools seeds 1 to 3 at the same limit, and holds each to twice that limit. On a planted
leak that links 4.6%, the old check tripped for 23 of 36 seeds, and the new one for 9 of 12 triples.
