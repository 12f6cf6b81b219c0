# emptied-hiding-state-draws-new-guards

State: fixed. Rank 2. Harm: exposure.

A router whose `hiding.state` had been cut to no bytes drew new guards without a word.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** It started and overwrote the file, whereas a file of one byte was refused.

**Cause.** An empty file was read like a missing one.

**Fix.** Only a missing file means a first start.

**Tried and failed.** Nothing.

**Elsewhere.** A deleted file still draws new guards, since that is the remedy for damage. A deleted `volume.json` still starts the month's count again.

**Cost.** None.

**Test.** `daemon.TestAnEmptyHidingStateIsDamaged`, which fails without the fix. The finder's script passed in two runs, and in one with its trigger left out.
