# old-disk-freezes-mirrors

State: fixed. Rank 1. Harm: wrong answer.

After a site's router had its directory put back, `wick mirror` could call an outdated copy newer than the site, fetch nothing, and report success.

**Found by.** An independent check of a record of readers' requests, by a model, on real routers.

**Cause.** It is the rest of [follower-calls-stale-mirror-newer](follower-calls-stale-mirror-newer.md). A mirror with stamps that the router has lost was taken to be newer, although the folder may have gone on. Nothing that is left says which it is.

**Fix.** The command keeps the copy, says that it may be out of date, and exits with 4. The owner's status says that the order is unknown. Her `wick confirm`, or the reader's `--older`, lets it go on.

**Cost.** A copy that really is newer also gives status 4.

**Tried and failed.** Taking the site's files was weighed and not built: if the folder did go back, the mirror has the last copy.

**Test.** `e2e.TestAMirrorThatTakesNothingFromAnOldDiskDoesNotSucceed`.
