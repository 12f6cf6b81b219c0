# more-unsteady-tests

State: not shown. Rank 2. Harm: checks.

Three of the last whole runs of the tests for 0.7.0 each found another unsteady test, and one test of takeovers fails if the machine stalls for seconds.

**Found by.** A review of the journal and the history, by a model, which found it in [a review of the checks](../checks-reviewed.md) and [the record of unsteady tests](../unsteady-tests.md) but on no list of bugs.

**Why no test shows it.** It is a gap in the tests themselves.
