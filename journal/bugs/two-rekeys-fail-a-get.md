# two-rekeys-fail-a-get

State: fixed. Rank 2. Harm: availability.

When `wick rekey` ran twice in a row, some requests to a published program waited 25 s and then failed.

**Found by.** An independent test of the core on six real routers, by a model. Over 20 pairs of rekeys, 23 of 1,047 requests failed, and 3 of 1,053.

**Cause.** A reader that has had no answer [shows a seed](rekey-resets-a-get.md) under a newer claim. The holder that is retired next may have read that, so the second rekey ended the stream.

**Fix.** The seeds form a chain of hashes, and the reader shows a deeper one under each claim. A holder takes none that it has seen under an earlier claim.

**Cost.** Fifteen more hashes for each stream. A request is reset if seventeen claims come before its first answer.

**Test.** `session.TestARequestThatSeveralClaimsOvertakeIsAnsweredOnce` fails without the fix. `session.TestAHolderThatIsRetiredNextCannotTakeARequestByTheSeedThatItHasRead` has the thief. The finder's script then failed none of 2,328 requests, and none of 2,333.
