# tests-step-round-known-faults

State: fixed. Rank 2. Harm: checks.

Two tests passed only because they avoided a fault that was known: one played a single lucky seed, and the other twice the rate at which it failed.

**Found by.** A review of the project's history, by a model.

**Cause.** Each was written to guard one mechanism, and the project had no way to mark a test as expected to fail.

**Fix.** The test of trickles now passes one byte a second, and [its fault is fixed](trickle-sends-many-hellos.md). The test of pictures on a narrow line has a companion that plays six seeds, and shows [the open bug](pages-move-a-slow-entry-or-guard.md).

**Elsewhere.** The test with one seed stays, since it guards a mechanism that does work. A change to the random draws can still make it fail, for that bug's reason.

**Test.** `session.TestADownloadThatTricklesByEveryWayMovesEverMoreRarelyAndLivesOn` and `node.TestPicturesMoveNoEntryOrGuardWhateverTheDraws`.
