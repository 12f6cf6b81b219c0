# nickname-holds-a-raw-stream

State: fixed. Rank 2. Harm: crash or hang.

Under a nickname, a client that sent `see http://example.org/a` with no line end waited for ever.

**Found by.** An independent test of the web layer's fixes, by a model. The fault came with [them](../heads-as-they-come.md), and was in no release.

**Cause.** All behind the scheme was held until the line's end, in case it was a request that named the nickname.

**Fix.** A host that has ended and needs no edit goes at once. Any other is held for a second, unless a method in capitals and a web scheme come before it.

**Cost.** None.

**Tried and failed.** Nothing else.

**Test.** `discreet.TestAnUnfinishedLineWithAnAddressIsNotHeldForEver`.
