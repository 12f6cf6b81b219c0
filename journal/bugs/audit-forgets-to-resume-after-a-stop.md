# audit-forgets-to-resume-after-a-stop

State: fixed. Rank 2. Harm: checks.

The audit blamed wick for a port that its own member had left paused.

**Found by.** A run of `.ci/run`, in which the routers of the plan `short` waited twelve times as long for a processor as they ran.

**Cause.** A rival's claim came while a slow rekey was under way, so the rekey rightly left the ports paused, and asked for `wick site resume`. The audit does that, but the plan stopped the router in the same second, which ended all commands beside it.
The record shows the rekey's end at the stop, and readers who were told that nothing is published on that port. That the resumption was cut off is inferred from those times.

**Fix.** The audit's member resumes even if the router has stopped. No check was changed.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `audit.TestPromisesHoldThroughTheShortPlan` showed it once. It has no test that shows it every time.
