# withdrawn-file-still-served

State: fixed. Rank 1. Harm: exposure.

`wick allow --undo` succeeded while a second router could still serve the file: for seconds if it was in touch, and for good if it was off and the first router was then switched off, or had an old disk.

**Found by.** Reading the journal, by a model. It was left of [undo-misses-files-out-of-reach](undo-misses-files-out-of-reach.md).

**Cause.** The command waited neither for the scan nor for followers.

**Fix.** It waits until a scan has finished, and each follower has its outcome or [is stopped](../publishing-a-change.md). After 30 s it fails, and names the router that may still serve the files. It does so on an old disk while a follower with later files is off, since the first holder cannot know those. It searches them once the two meet.

**Cost.** The command can take 15 s, and fails while a large file is being hashed. A status now also scans the folder when all followers are away.

**Test.** `e2e.TestAnUndoEndsOnlyOnceAFollowerThatIsOffIsStopped` and `e2e.TestAnUndoFailsWhileOnlyAFollowerThatIsOffHasTheFile`.
