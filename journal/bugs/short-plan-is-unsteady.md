# short-plan-is-unsteady

State: fixed. Rank 2. Harm: checks.

The audit's plan `short`, which `go test ./...` plays, failed now and then on a busy machine.

**Found by.** A review of the project's history, by a model.

**How it showed.** Its [one failure on record](../unsteady-tests.md#the-audits-short-plan) came from late steps, and did not return. But during the work on this release it failed 3 runs of 5 beside other load, each with one breach of **survives**. A UDP conversation at the site with two holders broke within 3 s of the end of a split of 5 s.

**Cause.** The router was at fault. The fix for [udp-waits-for-dead-holder](udp-waits-for-dead-holder.md) reset a conversation after 9 s of silence once another holder had answered, although its own was in reach again. No release had that.

**Fix.** The conversation now waits for 25 s. The plan and the check are unchanged.

**Elsewhere.** After a longer split it is [still reset](other-holder-resets-an-answer.md). CI now [plays longer plans too](ci-leaves-out-failing-plans.md).

**Test.** `audit.TestPromisesHoldThroughTheShortPlan` then passed 8 runs of 8, two at a time on five cores. Of four later runs on starved cores, three passed and one showed only [the known early reset of a page](other-holder-resets-an-answer.md).
