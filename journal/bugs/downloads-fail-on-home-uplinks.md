# downloads-fail-on-home-uplinks

State: open. Rank 2. Harm: availability.

Where a router's links share one uplink, 23% of downloads of 5 MiB took over a minute, and up to 74% in a mesh that had no tolls yet.

**Found by.** A review of the journal and the history, by a model, which found it in the runs [at full size](../full-size-0.7.md) and [on one machine](../one-machine-0.7.md) but on no list of bugs.

**Cause.** In part [a busy site's one leg](crowd-exceeds-one-leg.md). And a long download moves only while none of its twenty routers has a shorter one to send.

**Tried and failed.** [An order by due times](../due-downloads.md) saved about a third of them, and [made short downloads wait](short-download-waits-for-long-ones.md). Routing round crowded friends gained half a point.

**Test.** `flow.TestALongDownloadEndsThoughShorterOnesKeepALinkFull` is expected to fail.
