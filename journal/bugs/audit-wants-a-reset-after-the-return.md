# audit-wants-a-reset-after-the-return

State: fixed. Rank 1. Harm: checks.

The audit's check **takeover** failed a reader whose own holder had come back in time and had given the whole answer.

**Found by.** An independent run of `.ci/run`, by a model. The plan `rough` with the seed 4410982 said that a `GET` "was silent for 14.4 s, though router 5 was there".

**How it showed.** These times are from the record, counted from the request.

| Time | What happened |
| --- | --- |
| 2.05 s | The mesh split, and the answer of router 3 broke off |
| 6.15 s | Router 5 got the request. Its answer differed, so the check wanted a reset by 16.15 s |
| 14.65 s | The split healed |
| 15.5 to 16.3 s | The same reader's other requests across the split were answered |
| 16.46 s | The reader had all of router 3's answer, with no error |

**Cause.** The check asked only whether the holder was lost when the silence began. A reader resets such a connection 9 s after the other answer, unless its own holder has answered a hello by then.
The bytes that follow that answer can take longer than the one second that was left. This plan's split lasts 12.6 s, so any answer that it catches meets that edge.

To rule out the product, a holder was cut off 120 times in virtual time, for 8 to 13.4 s or for a minute. Every reset came 9.05 to 9.13 s after the other answer.
Every connection that was not reset ended whole. The record has no log of hellos, so the moment at which this reader heard from router 3 is inferred.

**Fix.** If the reader's own holder is joined to it again before the reset is due, and then gives the whole answer, the 10 s count from that return. The whole silence is still bounded by 30 s.
A reset is as late as before if it comes after the first limit, and so is any wait for a holder that returns after it. The record now passes.

**Cost.** None in the product.

**Tried and failed.** Resetting a connection whose holder has just answered would meet the old check. It would destroy an answer that is arriving, against the promise that connections outlast failures on the way.

**Test.** `check.TestEachCheckFailsOnAPlantedFault` has three new faults around a holder's return, and the case "its holder returns just in time" must pass.
