# Finding a way past a friend that swallows flows

**Gone.** Today's detours are the reader's.

## The problem

`TestEveryKindOfEventOnTwoMachines` lost two fetches on a busy machine with two cores. Load was the obvious suspect, and the wrong
one: in the simulator the same workload lost a fetch with 36 of 600 seeds, always of the forged block. Its forger is a friend of half of the eight routers. It
lures their flows and swallows them, so only a detour through a door that is not its friend gets through. A stream had four draws before
its 12 s ran out, and went on drawing blindly after another stream of the same reader had found a door that worked.

## Options

| Variant | Seeds that lose a fetch |
| --- | --- |
| One new detour in each race | 36 of 600 |
| A waiting stream also takes the detour that another found | 3 of 300 |
| **That, once for each such detour, and two detours from the third race on** | **2 of 600** |
| The same from the second race on | 2 of 600 |

The second row was measured before doors were drawn evenly, which made no difference to the first (22 of 300). The last row gains
nothing, and would add flows after 3.75 s, when a crowded holder is the likelier cause. Streams that are answered within 6.75 s open no more flows than before.

## Why the draws still missed

We had pictured three good doors among eight. In the traces of the seeds that still failed there was one: the forger had the best metric at every
router, so every door sent the flow on to it, except the door that was itself the herald. Draws with replacement miss one door in seven too often.

| Variant | Seeds that lose a fetch |
| --- | --- |
| As above | 4 of 900 |
| Friends take turns, with a budget of 32 retries for the whole router | 33 of 2,856 |
| The budget doubled, and refunded after a quick answer; also with no budget | 2 of 1,200 |
| That, and the door strays onward too | 5 of 1,200 |
| **That budget, and each friend's turn takes a door not yet tried** | **0 of 4,200** |
| Both | 1 of 1,200 |

The last four rows fetched 1,000 bytes in place of 50 KiB, which is quicker to simulate. With the small budget, readers with seven waiting streams spent it on hellos
that a kill or a partition had refused. Friends' turns alone repeated doors: one stream tried 3, 2, 6, 7, 3, 3, 6.

## What is left

At a1bcbe4, 1 of 1,500 seeds still lost a fetch; [two more causes](droppers.md#two-fetches-in-2700) were found later. With real processes, 256 of 256 runs passed at 9f40009.
A stream makes seven detours in 12 s, and those made while the mesh is broken are spent too. Nothing here tells a reader which friend is to blame.
