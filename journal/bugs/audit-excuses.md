# audit-excuses

State: not shown. Rank 2. Harm: checks.

The audit passes a run whose breaches it can put down to known bugs, and one run of 0.7.0 passed with 127 of those.

**Found by.** A review of the journal and the history, by a model, which found it in the audit's list of known bugs, where three excuses had been widened, but on no list of bugs.

**Why no test shows it.** It is a gap in the tests themselves.
