# apache-keep-alive-spoils-takeover

State: fixed. Rank 2. Harm: availability.

At a site with two routers and Apache's default settings, a connection's second download was reset when its router was killed or paused, although the other had the same file.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** With wget, a pause of 20 s or a kill broke about half of ten downloads.

**Cause.** Apache counts a connection's requests down in `Keep-Alive`. So the other holder's header differed, and by one byte in length too, and answers were joined only at equal offsets.

**Fix.** That field is left out of the comparison, like `Date`. If two headers are the same but for those, the bodies are compared from their own starts.

**Elsewhere.** A download that was cut off within its header still needs the same bytes. A field that differs for another reason, such as a request's number, still makes two answers different.

**Test.** `e2e.TestAnotherHolderFinishesTheSameAnswer` and `fetch.TestTheProgramGetsOneWholeAnswerOrABreak` fail without the fix. The finder's script then broke none of 30 downloads.
The daemon's test and its fuzzer no longer ask for equal offsets, but still for equal bodies. The session now checks the offsets.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
