# old-disk-thinks-follower-is-shut-out

State: open. Rank 3. Harm: wrong answer.

The first router may lose track of a second one that is off: after a snapshot of its whole file system or a third router's, if a third is killed just as it has passed files on while its disk is full, or on a disk from before the invitation. If the second router then serves alone before the two have met, readers get files that you have since changed or deleted. Wait until `wick status` shows it in step.

**Found by.** An independent test of followers, by a model, with a directory that was copied back, a full disk, and a disk from before the invitation.

**Cause.** It raises the floor once for each absence, and its disk says that it has done so. After a snapshot its numbers may also be [too low](old-disk-gives-too-low-a-floor.md).

**Fix, in part.** A router that knows its directory to be a copy trusts none of that. One that cannot store a follower's return puts a waiver of the floor in the mesh, which costs one claim.

**Tried and failed.** Nothing was built for the rest. To trust no disk would have each restart, with a change, show in the mesh while a follower is away. A floor for followers that it has never heard of would do so for sites that have none.

**Test.** `holders.TestAFollowerThatCaughtUpAfterASnapshotIsToldAgain`, which is expected to fail. `holders.TestAFollowerIsToldOfAChangeAfterALostTime` and `holders.TestAFollowerThatCaughtUpWhileTheDiskWasFullIsToldAgain` have the mended part.
