# release-is-empty-after-a-power-cut

State: fixed. Rank 2. Harm: lost data.

After a power cut, a release that had "passed the check" was an empty program, and an offered one was gone.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Both commands wrote plain files, and synced nothing.

**Fix.** They write as the router's own files are written.

**Cost.** A few flushes.

**Tried and failed.** Nothing.

**Test.** `cli.TestAnOfferedReleaseIsOnTheDisk`.
