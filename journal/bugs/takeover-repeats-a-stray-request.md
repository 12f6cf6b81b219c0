# takeover-repeats-a-stray-request

State: fixed. Rank 3. Harm: wrong answer.

A program on a site's second router could get the same `GET` twice. This was in no release since 0.4.0 made requests wait.

**Found by.** The audit's plan `rough`, once in 1,691 cases.

**Cause.** Two heralds that disagreed on the holders passed one hello to both, and both programs got its early request. The reader took the first one's answer. When that holder was lost, it asked the second, which it had never heard from.

**Fix.** A holder remembers the streams whose early data a program has read, and whose readers never spoke to it. It refuses a takeover of such a stream, unless the port is a folder. That answer then breaks, as if there were no other holder.

**Tried and failed.** Nothing else was built. The reader could instead take up the stray stream, whose answer is waiting there, but a takeover's request may differ from the first.

**Test.** `session.TestAHolderKnowsWhenATakeoverWouldRepeatAStrayHello` covers the memory. Only the audit covers the refusal.

**Since then.** A takeover [takes up the stray stream](stray-hello-spoils-a-takeover.md) if its request is the same. [One memory of requests](get-reaches-one-holder-twice.md) has replaced this one.
