# droppers-still-cost-pages

State: open. Rank 3. Harm: availability.

Pages can be late or fail when several hostile routers beyond your friends attract traffic and drop it.

**Found by.** [The hostile trials](../fault-runs-0.5.md#hostile-trials). With 15 of 300 routers hostile, `black-hole` cost 9 of 2,740 pages on one seed of three, and `deaf` 5 on another.

**Cause.** A router can convict only its own friends, entries and guards. Any other dropper is got round by random paths, one try at a time.

**Fix.** None yet, and none was tried.

**Test.** `hostile.TestPagesGoRoundManyBlackHoles` has 10 of 80 routers hostile, and lost 27 of 328 pages. It is expected to fail, though other random draws may let it pass.
