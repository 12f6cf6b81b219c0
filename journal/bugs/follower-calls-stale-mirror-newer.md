# follower-calls-stale-mirror-newer

State: fixed. Rank 3. Harm: wrong answer.

If a site's first router has had its directory put back, `wick mirror` can call a copy from the lost time "newer than the site", and leave it as it is, although the folder never went back. Run it once with `--older`. This was new in 0.4.0.

**Found by.** An independent test of the fix for [leap-lets-follower-set-mirror-back](leap-lets-follower-set-mirror-back.md), by a model.

**How it showed.** The follower served version 9, and told a mirror with version 2 that it was newer, in 3 runs of 3. The first holder did so too after its next restart.

**Cause.** The restored directory does not know the mirror's number. A first holder can tell by the tag that it has had those files, but only in the run that found them, and a follower cannot tell at all.

**Tried and failed.** Nothing was built. The fix that brought this to followers stays, as the bug that it mended took a mirror's later files. One way is left to try: when a floor's tag matches, settle every number of that floor's step. It would help only a mirror of that very edition.

**Fix.** It went with [the new exchange](../holders-that-meet.md). A mirror sends the hash of its list with its token. A holder that lacks the token's stamps still answers if that is its present list, or the one that the first holder found after the last restore. A mirror with files that no holder has recorded still needs `wick confirm` or `--older`.

**Test.** `holders.TestAMirrorFromALostTimeIsBroughtUpToDateIfTheFolderNeverWentBack`.
