# Splitting the tunnel and the legs

## The problem

`tunnel.peer` had 120 methods, and any of them could reach into the rate control's 25 fields. Package `leg` held both the keeping of one leg and the choice of guards, which read the leg's probes directly. Two people could not work on either at once.

## What moved

| To | What it sees of the rest |
| --- | --- |
| `tunnel/rate` | Samples of acknowledgements, and the bytes that leave. Its fields are private |
| `tunnel/locate` | An interface of six methods for each friend's tunnel |
| `core/doorset` | A guest's exported methods. The comparison of one leg with a sibling stayed in `leg`, since it is about probes |

We kept our own tunnel. quic-go owns its goroutines and clock, and in an earlier simulated trial carried 6 of 50 Mbit/s at 1% loss.

## How we know that nothing changed

The simulator repeats from a seed, so any change of behaviour shows in its report. `wick-lab sim workloads/small.json` carries 2.3 million packets through every kind of fault, and its `report.json` was the same byte for byte before and after the three moves. The simulator does not use notes, so for `locate` the evidence is the tunnel's own tests.

Four of those tests reached into what is now private, and were rewritten with the same assertions. Two more now call the leg's comparison directly, where they went through a set of guards, so they no longer show that the set makes that call.
