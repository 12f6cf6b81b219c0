# restore-ignores-the-offset-after-gmt

State: fixed. Rank 1. Harm: wrong answer.

A restore to `14:30 GMT+2` gave the site as it was at 14:30 UTC, and exited with 0.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** Go's layout for a zone's name takes `GMT+2`, and sets the zone without moving the time.

**Fix.** An offset or a region is cut off first, however it is written, and the rest is read in that zone. Go reads only the short names of the machine's own zone. Any other is refused.

**Cost.** None.

**Tried and failed.** Nothing. `Etc/GMT+2` is refused, since it lies west of Greenwich and hardly anybody means that.

**Test.** `cli.TestAZoneIsReadHoweverItIsWritten`.
