# old-disk-keeps-slot-keys-again

State: open. Rank 3. Harm: exposure.

A disk from before `wick claim NAME --after-handshake` has lost that choice, so the site keeps slot keys again. Run the command again.

**Found by.** Reading the code.

**Cause.** The choice is a field of the block. Unlike `--stay-dark`, it ends no grant, so neither the mesh nor friends' sealed pages tell an old disk of it.

**Test.** `daemon.TestAnOldDiskDoesNotUndoOptingOut`, which is expected to fail.
