# hung-share-takes-folder

State: fixed. Rank 2. Harm: availability.

If a network share hung under a published folder that had no second router, requests for it could make the rest of the folder answer 503.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](hung-subfolder-is-not-taken-over.md).

**Cause.** A folder had eight [turns at the disk](../disk-turns.md), and a call that hangs keeps its turn.

**Fix.** Each mount in a folder has eight turns of its own. A request changes over when it comes to one, also by a symbolic link or while it lists a directory.

**Cost.** Each share that hangs can hold eight more threads.

**Test.** `folder.TestAShareThatHangsLeavesTheRestOfItsFolderUp`.
