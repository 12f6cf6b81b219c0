# Finding a way past a friend that swallows flows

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

## What is left

The draws can still all miss. Nothing here tells a reader which friend is to blame.
