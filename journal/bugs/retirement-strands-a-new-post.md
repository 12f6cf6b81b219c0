# retirement-strands-a-new-post

State: fixed. Rank 3. Harm: availability.

A POST that had just reached a follower when another was retired waited for 30 s, and was then reset, though no program had seen it.

**Found by.** An independent test of [the fix for retirements](retiring-a-holder-resets-everybody.md), by a model.

**Cause.** The follower sent the visitor away, and the reader heard of the claim first. Only a router that signed the claim itself [knew such a reader again](rekey-repeats-a-get.md).

**Fix.** A follower keeps those visitors' proofs until it has the new claim, and for later claims too, and then tells their readers to start again.

**Tried and failed.** With only the proofs of flows that were still open, 9 of 745 POSTs failed. With all of them, but only for the next claim, 4 of 793 did.

**Elsewhere.** At the retired follower itself such a request still fails, since no holder is left who knows that it was not served.

**Test.** `session.TestAVisitThatHasOnlyBegunOutlastsANewerClaimAndArrivesOnce` has a follower too, and fails without the fix. The finder's script then passed with 962 POSTs.
