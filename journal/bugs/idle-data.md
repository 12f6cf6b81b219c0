# idle-data

State: not shown. Rank 3. Harm: availability.

An idle router past its monthly cap seems to use 1.1 GB a month, where 1 GB is allowed, if its first 40 s are scaled to a month.

**Found by.** [A fault script](../fault-runs-0.5.md#an-idle-router-past-its-cap), which counts seconds 10 to 40. Nothing has been changed that would make it pass.

**Cause.** Those seconds hold the router's early questions to its witnesses, which then slow to one round in five minutes. Spans of 280 s gave 0.46 to 0.65 GB a month.
