# damaged-file-stops-the-router

State: open. Rank 3. Harm: crash or hang.

A damaged `hiding.state`, `early.json`, `volume.json` or `network.json` keeps a router from starting until you follow its advice.

**Found by.** A review of the journal and the history, by a model, which found it in [an earlier bug's entry](day-keys-stop-the-router.md) but on no list of bugs.

**Cause.** What those files hold cannot be made again, and no damaged file may be read as empty. None has a second copy.

**Built, and lost.** Commit e9956234 writes a spare of each before the file itself, and reads it in place of a damaged one. It doubles the synced writes, among them the one that a first request waits for after a start. Its test reads the three JSON files back, and then fails at removing a `hiding.state` that was never written.
It was removed since two earlier scripts of faults demand that such a router refuses to start, or says what it has done, and one of them waits for it to end. Whether they are wrong is for somebody else to judge.

**What to try.** That commit, with a remark in `wick status` whenever a spare has been read.

**Test.** `daemon.TestARouterStartsAlthoughOneOfItsFilesIsDamaged`, which is expected to fail.
