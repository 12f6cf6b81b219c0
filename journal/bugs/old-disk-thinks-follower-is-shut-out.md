# old-disk-thinks-follower-is-shut-out

State: open. Rank 3. Harm: wrong answer.

The first router may lose track of a second one that is off: after a snapshot of its whole file system, on a disk from before the invitation, or if it restarts and its disk was full when that one last returned. If the second router then serves alone before the two have met, readers get files that you have since changed or deleted. Wait until `wick status` shows it in step.

**Found by.** An independent test of followers, by a model, with a directory that was copied back. The other cases are from reading the code.

**Cause.** It raises the floor once for each absence, and its disk says that it has done so. After a snapshot its numbers may also be [too low](old-disk-gives-too-low-a-floor.md).

**Fix, in part.** A router that knows its directory to be a copy trusts none of that. To do so at every start would have each restart, with a change, show in the mesh while a follower is away.

**Test.** `holders.TestAFollowerThatCaughtUpWhileTheDiskWasFullIsToldAgain`, which is expected to fail. `holders.TestAFloorIsAboveTheNumbersThatAFirstHolderHasLost` has the mended part.
