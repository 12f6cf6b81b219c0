# hung-share-takes-folder

State: open. Rank 2. Harm: availability.

If a network share hangs under a published folder that has no second router, requests for it can make the rest of the folder answer 503.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](hung-subfolder-is-not-taken-over.md).

**Cause.** A folder has eight [turns at the disk](../disk-turns.md), and a call that hangs keeps its turn.

**Fix.** None has been tried, for lack of time. Each mount under a folder could have turns of its own.

**Test.** `folder.TestAShareThatHangsLeavesTheRestOfItsFolderUp`, which is expected to fail.
