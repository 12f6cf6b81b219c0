# stray-hello-spoils-a-takeover

State: fixed. Rank 2. Harm: availability.

If a `GET` had reached the programs on both of a site's routers, and the chosen one then failed, it was reset or hung for minutes. This was in no release.

**Found by.** [A sweep of faults in virtual time](../resets-beside-a-working-holder.md), in 4 of 150 runs.

**Cause.** The other holder [refused to ask its program twice](takeover-repeats-a-stray-request.md). It refused the connection's later requests too.

**Fix.** A takeover's hello says whether it repeats the first request, and then gets the stream in which that answer is waiting. It is refused only if that stream has ended.

**Test.** `session.TestATakeoverGetsTheAnswerThatAStrayHelloHasLeft`, and the three beside it.
