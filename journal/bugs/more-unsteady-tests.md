# more-unsteady-tests

State: fixed. Rank 2. Harm: checks.

Three of the last whole runs of the tests for 0.7.0 each found another unsteady test, and one test of takeovers failed if the machine stalled for seconds.

**Found by.** A review of the journal and the history, by a model, which found it in [a review of the checks](../checks-reviewed.md) and [the record of unsteady tests](../unsteady-tests.md) but on no list of bugs.

**Cause.** Hundreds of tests drew new keys and a new order of goroutines in every run. The test of takeovers ran on real processes, only because it typed a phrase into a shell.

**Fix.** Tests of whole routers [have seeds](../seeds.md), so a commit's verdict repeats. The test of takeovers takes its keys from a file, and plays in virtual time. It passed 20 fresh seeds of 20. The next test in its file still types the phrase.

**What is left.** Tests with real processes, and the audit's plans, have no seed that repeats them. A machine that stalls can still fail those.

**Cost.** Runs of one commit no longer try other draws, which takes `.ci/seeded fresh`.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestATakeoverPublishesNoFileOfTheFollowersMember`.
