# power-cut-passes-for-an-old-disk

State: fixed. Rank 2. Harm: availability.

After a power cut during a command, a router took its own disk for one that was put back, and served nothing until its second router returned.

**Found by.** An independent test of disk faults, by a model.

**Cause.** `state.stamp` was written after the state and not synced, so the earlier stamp could outlast the earlier state.

**Fix.** Before each write of the state, the stamp durably says that a write is under way. That text has the stamp's own file number, so a copy of it still counts as one. This also covers a command that is killed between the two writes.

**Elsewhere.** An edition's stamp can be lost in the same way, but counts only if the state's differs too.

**Cost.** One more sync for each change of the state.

**Test.** `home.TestAWriteThatIsCutOffLeavesNoCopy`.
