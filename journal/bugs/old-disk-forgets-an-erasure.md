# old-disk-forgets-an-erasure

State: fixed. Rank 3. Harm: exposure.

If a second router's copy went back to before `wick history erase`, the erased versions stayed there.

**Found by.** Extending the table of commands that take something back, by a model.

**Cause.** Only the second router's own disk has the order. A notice could say that there was one, but not for which path.

**Fix.** The first router keeps each order with a keyed hash of its path, and repeats it at each meeting: [History by evidence](../history-by-evidence.md).

**Cost.** The seven days begin again. Whoever seizes the first router can test guesses of an erased path. A repeated order [can miss some versions](repeated-erasure-misses-some-versions.md).

**Tried and failed.** An order at first took only versions that had ended by one of its changes. A follower that was away hears only of a file's latest change, so a further edit saved the text. An order now also marks the files that were present.

**Test.** `e2e.TestASecondRoutersOldDiskForgetsNoErasure`, `TestAnErasureReachesASecondRouterThatWasOffThoughTheFileHasChangedAgain` and `history.TestARepeatedOrderReachesAFollowerThatWasOffOrPutBack`.
