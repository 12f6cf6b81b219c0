# Three tests that failed now and then

Each had failed once or twice without explanation, and passed when it was run again. Two were faults of the router, and one of the audit.

## The monthly cap

We guessed at a slow disk or a busy processor. But 38 runs on a core that it shared with busy loops all passed. With four copies on one core and no loops, 2 of 24 failed:
the router had passed a cap of 5 MB by 1.6 and 1.8 MB. It had granted a fast download a large window, and credit cannot be taken back.
A flow's window is now at most a sixteenth of what is left of the cap. In 72 runs the cap was then passed by 0.3 MB at most.

## Every kind of event

`lab/run.TestEveryKindOfEventOnTwoMachines` failed in 2 of about 110 runs that had enough processor time, with fetches from one router that took over 12 s.
The report blamed a starved reader, so we suspected the daemon's admission. That was wrong: routers that always believed themselves starved passed six runs of six.
The report's figure also counts the time that streams wait for a place in a link's window.

The same workload fails in the simulator, where a seed can be traced. An outage had cut the window to two places, each held for 4 s. Those places went mostly to new streams.
Each of them tried the first plan, which the forger swallowed. A retry got through at once, but none was given a place for 12 s. The window also kept its narrowness when the block's claim was replaced.

| Change | Seeds with a failed fetch | Slowest fetch of the others, s |
| --- | --- | --- |
| None | 3 of 199 | 11.1 |
| A replaced claim opens the window again | 2 of 199 | 10.9 |
| In a cut window, a first hello takes the second plan | 0 of 199 | 10.3 |
| In a cut window, a first hello takes random heralds by `vary` | 1 of 199 | 8.8 |
| That, and the window opens again | 2 of 499 | 11.6 |
| **The same, by `stray` after two rounds** | 0 of 499 | 9.8 |

The second plan has a detour, and so sends half as many knocks again to a site that may be overloaded. The chosen change sends none more. The counts are small, so the last rows differ by little more than chance.

With three such labs on one core, every run fails, since the core cannot carry them. A starved router then serves its newest connections first, and a dozen older ones can wait until their deadline. That is unchanged.

## The audit's short plan

On a machine with a load over 100, it reported requests as unanswered that had lasted from 0 to 7 s. Its steps had run so late that they began requests after the plan's end,
and all clients were cut off at one fixed time. Each now has 45 s from its own start or the plan's end, whichever is later. This was found in the failed run's record, and not provoked again.
