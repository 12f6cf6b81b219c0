# visits-are-linked

State: fixed. Rank 3. Harm: exposure.

A site could link your visits by your wrong clock, while no witnesses corrected it.

**Found by.** [An independent test of the one round trip](../round-trip-lesser-finds.md), by a model. It also found [two ways that are fixed](embedded-request-begins-a-visit.md).

**Cause.** A hello with a request carries the time, so that a holder can refuse a recording. Without witnesses, that is the reader's own.

**Fix.** By default a hello has no request, and so no time. With `early` it has none until witnesses have answered.

**Cost.** A round trip until then.

**Test.** `session.TestHellosDoNotShowASiteHowWrongItsReadersClockIs` failed before.
