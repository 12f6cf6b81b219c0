# asking-can-cost-over-a-gigabyte

State: open. Rank 3. Harm: availability.

A second router that serves alone all month uses more than the 1 GB that was aimed for, if it follows several sites or its line is both long and lossy.

**Found by.** The measurement of [arbiters that answer](../arbiters-that-answer.md).

**Cause.** With 15 arbiters, one site costs 0.6 to 0.8 GB a month. With a round trip of 600 ms and a loss of 4% it costs 1.6 GB, for the same number of questions, probably since tunnels probe after each loss.
Each site asks by itself, since one question for several would show an arbiter that they share a router.

**Tried and failed.** Asking further arbiters later in a round changed nothing, since none was ever needed. A longer lease would cost less, but an edit past a stalled second router could then wait for longer than a reader does.

**Test.** `node.TestAskingCostsNoMoreOnALineThatIsLongAndLossy`, which is expected to fail.
