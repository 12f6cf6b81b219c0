# damaged-file-stops-the-router

State: not shown. Rank 3. Harm: crash or hang.

A damaged `hiding.state`, `early.json`, `volume.json` or `network.json` keeps a router from starting until you follow its advice.

**Found by.** A review of the journal and the history, by a model, which found it in [an earlier bug's entry](day-keys-stop-the-router.md) but on no list of bugs.

**Cause.** What those files hold cannot be made again, and no damaged file may be read as empty. None has a second copy.

**Why no test shows it.** Nobody has tried to write one yet.
