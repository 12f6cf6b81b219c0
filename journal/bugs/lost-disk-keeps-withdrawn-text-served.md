# lost-disk-keeps-withdrawn-text-served

State: fixed. Rank 1. Harm: exposure.

While one disk under a published folder was away, readers went on getting texts that the member had deleted or held back on another disk.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** 45 s after `wick allow --undo` had succeeded, all twelve readers got the author's name from the follower.

**Cause.** One lost place stopped the whole list, and the first holder then left all readers to a follower that could learn of no change.

**Fix.** Followers get a list that is current wherever the folder can be read, and repeats the last one elsewhere ([the design](../lost-folders.md#lists-while-a-part-is-lost)). The follower goes on following while it stands in.

**Elsewhere.** The same holds for a share that hangs or has died, a file that cannot be read, and a restore. `allow --undo` also works for a file on the lost disk, and while the whole folder is away. For a file that is published by itself and is out of reach, it fails and names `wick unpublish`. During a restore, a deletion cannot be told from a file that is yet to come, so it reaches followers only with `wick confirm`.

**Cost.** The stock now holds the last list, and is written whenever that changes. After each change the first holder answers readers until a follower has the new list, and gives 503 for the lost files meanwhile. A share that hangs can hold eight more threads for other holders, and eight for walks.

**Test.** `folder.TestHoldersLearnWhatIsWithdrawnWhileADiskIsAway`, `holders.TestAFollowerThatServesALostDiskStillGetsChanges` and `holders.TestAFileIsHeldBackAtAFollowerWhileTheWholeFolderIsGone`, which fail with the fix taken out. `folder.TestAShareThatHangsOrDiesUnderAFolderLosesNoFile` used to demand that holders get no list, and now demands one with all of the share's files. The finder's script passed three times with its trigger, and once without.
