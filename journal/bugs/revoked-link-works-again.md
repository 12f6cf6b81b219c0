# revoked-link-works-again

State: fixed. Rank 1. Harm: exposure.

`wick link remove` succeeded, and after an old disk was put back the link opened the site again. Every other command that takes something back could be undone in the same way.

**Found by.** The project's own audit, in the plan `full` with seed 29989359. Five requests got in. The promise was then reworded to allow that, and now has its earlier words again.

**Cause.** Only a notice that a friend has stored outlives the disk. The commands waited 30 s for that, or not at all with no friend up, and then printed a note and succeeded. Three pieces of code did so, each in its own way.

**Fix.** One piece of code, `cli/ending.go`, ends every command whose change owes the mesh a notice. It waits for up to the two minutes that saving may take. If no friend has stored every notice by then, the change holds here, the router keeps trying, and the command exits with 3 and says what is missing. `wick status` says so until a friend has them, and so do the home page's buttons. A command also fails if an old disk is put back while it waits.

**Elsewhere.** Nicknames, forwards, followed sites and settings give nobody anything, and have no notices.

**Cost.** A script that takes something back on a stopped router, or removes its last friend, now gets status 3. With no friend up, such a command waits 10 s for one.

**Tried and failed.** Removing the last friend was at first allowed to succeed, since nobody is left to tell. An old disk does undo that, so it has status 3 too.

**Test.** `e2e.TestACommandSucceedsOnlyOnceAnOldDiskCannotUndoIt` plays eleven commands against a slow friend, a friend's full disk, no friend, a stopped router and a kill, and then puts an old disk back.
