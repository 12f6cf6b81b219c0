# interrupted-withdrawal-never-applies

State: fixed. Rank 1. Harm: exposure.

A withdrawal that was stopped during its write was shown as done and had no effect. This is a second account of [interrupted-command-never-takes-effect](interrupted-command-never-takes-effect.md).

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `link remove`, `unpublish` and `friend remove` were each interrupted. 35 s later the link, the folder and the tunnel all still worked.

**Cause.** The same.

**Fix.** The same.

**Tried and failed.** Nothing.

**Elsewhere.** `friend remove`, which the first account did not try, is among the commands that the test kills at each write.

**Cost.** The same.

**Test.** `cli.TestACommandHappensWhollyOrNotAtAllWhereverItFails`. This account has no script of its own.
