# heeded-withdrawal-is-not-applied

State: fixed. Rank 1. Harm: exposure.

If the router failed to read its state just after it had stored a withdrawal, it went on serving what was withdrawn.

**Found by.** A reading of the code, by a model.

**How it showed.** It was not shown on separate processes. A test makes the reading fail by moving the identity away for a moment.

**Cause.** `takeUp` dropped the reload's error, and nothing tried again.

**Fix.** A withdrawal is in effect before it is stored. A reading that fails is reported, and is repeated each second.

**Tried and failed.** Nothing.

**Elsewhere.** The readings after a lost claim and after an upgrade's survey are repeated in the same way, and so is that of the agreements.

**Cost.** None.

**Test.** `daemon.TestAReadingThatFailsIsReportedAndRepeated`, which fails without the repeats.
