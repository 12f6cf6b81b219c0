# reserve-misses-linked-state

State: fixed. Rank 3. Harm: exposure.

With `state.json` linked to another disk, no link could be revoked once that disk was full.

**Found by.** An independent test of the fix for a full disk, by a model.

**How it showed.** The first `link remove` failed, and the reader still got the page.

**Cause.** The spares lay in the router's directory, and a file cannot be renamed to another disk.

**Fix.** A linked state has its own spares beside its target.

**Tried and failed.** Nothing.

**Elsewhere.** So have linked agreements. Linked settings and keys have none.

**Cost.** Four more files on the other disk.

**Test.** `store.TestAStateOnAnotherDiskHasSparesThere`, which fails without them. The finder's script passed in one run, and in one with its trigger left out.
