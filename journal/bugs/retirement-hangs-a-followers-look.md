# retirement-hangs-a-followers-look

State: fixed. Rank 3. Harm: availability.

When one second router was retired on a busy mesh, another often served nobody for 16 to 20 s, and `wick second-router remove` took 25 to 30 s.

**Found by.** A log of every hello in the audit's plan `followers`, where 8 of 17 remaining followers took that long. With the fix, none of 21 took over 9 s. No check failed, since the first holder served.

**Cause.** The first holder ends its meetings as it signs, and that news can overtake the claim. The follower then looked for it with the old claim's pass.
When the claim came, those streams started again under it, as any unanswered stream does. A wrong pass gets no reply, so the look hung for 14 s.

**Fix.** A stream between holders ends with its claim, answered or not, and the follower looks again at once.

**Test.** `session.TestAVisitToAnotherHolderEndsWithItsClaimThoughItHasHadNoAnswer` and `holders.TestAFollowerLooksAgainAtOnceIfANewClaimOvertakesItsLook`.
