# second-claim-resets-connections

State: fixed. Rank 3. Harm: availability.

A second rekey or retirement, about one round trip after the first, reset every open connection to the site.

**Found by.** An independent test of [the fix for retirements](retiring-a-holder-resets-everybody.md), by a model.

**How it showed.** Two rekeys 0.2 or 0.3 s apart reset all five connections, and other gaps none.

**Cause.** A reader takes its proof from a handshake when the reply comes, and the holder only when the reader's ack does. A claim in between left them with different proofs.

**Fix.** The holder also takes the proofs of the replies that it has sent since it last heard the reader.

**Elsewhere.** It forgets those as soon as it hears the reader, so that another holder cannot plant one ahead of its retirement. A claim can therefore still reset a stream that is changing paths in that very round trip, if its old path has just spoken.

**Test.** `session.TestAStreamOutlastsAClaimThatComesWhileItResumes` fails without the fix.
