# no-list-on-old-disk-misses-follower

State: fixed. Rank 2. Harm: exposure.

`--no-list` on a disk from before `--list` did not reach a follower that was off, which later listed the files behind the front page.

**Found by.** An independent test of the fixes to followers and old disks, by a model.

**How it showed.** The first holder refused a mirror. The follower, started alone, gave it a file that nothing linked to.

**Cause.** The notice that ends a list was given only when a list's grant went, and the old disk had none.

**Fix.** `--no-list` gives the next notice of [the port's series](../../docs/protocol/claims.md#notices) also if the folder has no list here, or is not published here yet.

**Cost.** Each `--no-list` on an existing block leaves one more notice in the state and the mesh. A router that has not caught up cannot skip the notices that the lost time gave. So if the list was also ended in that time, the command must run with a friend up.

**Test.** `home.TestAnOldDiskEndsAListThatItNeverGave`, which fails without the fix.
