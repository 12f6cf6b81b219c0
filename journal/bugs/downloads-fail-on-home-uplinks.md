# downloads-fail-on-home-uplinks

State: not shown. Rank 2. Harm: availability.

Where a router's links share one uplink, 23% of downloads of 5 MiB took over a minute, and up to 74% in a mesh that had no tolls yet.

**Found by.** A review of the journal and the history, by a model, which found it in the runs [at full size](../full-size-0.7.md) and [on one machine](../one-machine-0.7.md) but on no list of bugs.

**Cause.** Probably for the most part [a busy site's one leg](crowd-exceeds-one-leg.md).

**Why no test shows it.** **Runs of real routers showed it,** and nobody has yet tried to write a test.
