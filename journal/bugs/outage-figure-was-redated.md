# outage-figure-was-redated

State: fixed. Rank 3. Harm: checks.

The lab's figure for an outage was changed after a run had counted a late probe as 10 s. No test would have noticed if the same change had shortened the outages that routers report.

**Found by.** A review of the project's history, by a model.

**How it showed.** Since 668950b a probed outage counts from the probe before the late one, and no longer from the failure. That dating stands, since the earlier probes were answered and the block was therefore not out. We planted two faults in `repairOf`. One that excused a probe which is late past 30 s was caught. One that no longer dated routers' own reports back to the failure passed every test.

**Cause.** The tests looked only at the verdict on 30 s, and not at the figure.

**Fix.** A test of the figure, for a holder's report, a router's and a probe's.

**Test.** `report.TestOnlyAProbeThatEndsInTimeDatesItsOwnOutage` passes, and fails on the second planted fault.
