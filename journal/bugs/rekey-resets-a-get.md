# rekey-resets-a-get

State: fixed. Rank 2. Harm: availability.

A program's page that was requested while its site was being rekeyed was sometimes reset.

**Found by.** An independent record of clients' requests on twelve real routers under faults, by a model: 4 of 1,232 such requests failed, and 3 of 843 in 0.5.0. With a rekey every 5 s and no fault, 21 of 1,816 failed, all at the program.

**Cause.** A holder carried a stream over to the newer claim only if it had heard from the reader since the hello. A request that travels early reaches the program a round trip before that. The holder ended such a stream, and the reader may not ask the same program twice.

**Fix.** The holder carries every stream that its program has read. A reader that has had no reply yet has no ticket, and the stream's ID would not do, since a retired holder may have read it. So the ID now comes from a seed, which the reader shows only under the newer claim.

**Cost.** One hash for each stream. [A second rekey within one round trip](two-rekeys-fail-a-get.md) has its own entry.

**Tried and failed.** A field of its own for the seed made a hello with a request of 150 bytes one step longer.

**Test.** `session.TestARequestThatANewerClaimOvertakesIsAnsweredOnce` and `TestARetiredHolderCannotTakeAnOvertakenRequestByItsID`. The run with a rekey every 5 s then failed none of 1,565 such requests.
