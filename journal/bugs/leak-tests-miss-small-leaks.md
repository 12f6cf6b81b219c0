# leak-tests-miss-small-leaks

State: open. Rank 3. Harm: checks.

The tests that routing names no owner notice only an analysis that is surely twice as good as a blind guess. A smaller leak would pass.

**Found by.** A review of the project's history, by a model.

**How it showed.** After one seed had failed, 646dd2b pooled three seeds and allowed each four times a blind guess. The limit of twice a blind guess is older, and [a real leak once stayed under it](../guard-as-herald.md).

**Cause.** Each study has under 200 blocks and over 20 analyses, so one of their 95% intervals often misses the blind guess by chance.

**Tried and failed.** `study.TestDefaultsLeaveOnlyTheFirstHop` again holds seed 1 alone to twice a blind guess, beside the pooled check, and passes. It is thus as strict as either earlier form. The factor of two stays: closing that gap takes many more blocks than a test has time for. [A study that is run by hand](../leaks-0.5.md#the-bound-for-routing) has them, and bounds every analysis at 1.5 times a blind guess for 0.5.
An exact test at 5% for all analyses together was worked out, and not built. With 20 to 40 analyses it would at best just notice the test's planted leak, which has a chance of about 1 in 400 under blind guessing. It would also fail one sound change in twenty, for each study.

**Test.** `studytest.TestAnyLeakOfRoutingIsNoticed`, which is expected to fail.
