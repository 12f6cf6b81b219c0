# visits-are-linked

State: open. Rank 3. Harm: exposure.

A site can link your visits by your wrong clock, while no witnesses correct it.

**Found by.** [An independent test of the one round trip](../round-trip-lesser-finds.md), by a model. It also found [two ways that are fixed](embedded-request-begins-a-visit.md).

**Cause.** A hello with a request carries the time, so that a holder can refuse a recording. Without witnesses, that is the reader's own.

**What to try.** Send no request in a hello until witnesses have answered. That costs a round trip, and leaves only the day to be seen.

**Test.** `session.TestHellosDoNotShowASiteHowWrongItsReadersClockIs`, which is expected to fail.
