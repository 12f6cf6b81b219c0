# tests-step-round-known-faults

State: fixed. Rank 2. Harm: checks.

Two tests passed only because they avoided a fault that was known: one played a single lucky seed, and the other twice the rate at which it failed.

**Found by.** A review of the project's history, by a model.

**Cause.** Each was written to guard one mechanism, and the project had no way to mark a test as expected to fail.

**Fix.** The test of trickles now passes one byte a second, and [its fault is fixed](trickle-sends-many-hellos.md). The test of pictures on a narrow line now plays seven seeds, and has a companion with more pictures that shows [the open bug](pages-move-a-slow-entry-or-guard.md).

**Elsewhere.** A change to the random draws can still make the ordinary test fail, for that bug's reason.

**Test.** `session.TestADownloadThatTricklesByEveryWayMovesEverMoreRarelyAndLivesOn` and `slowlines.TestPicturesMoveNoEntryOrGuardWhateverTheDraws`.
