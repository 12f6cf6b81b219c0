# unmounted-disk-empties-follower

State: fixed. Rank 1. Harm: lost data.

When the disk of a published folder was not mounted, every follower deleted its copy within half a minute, and `doctor` found nothing wrong.

**Found by.** An independent test of faults that users of other programs have reported, by a model. A test of folders [met it too](unmounted-drive-wipes-follower.md).

**How it showed.** A follower was left with none of 20 files, readers got 404 from both holders, and `mirror --delete` emptied its copy with exit status 0.

**Cause.** Any folder that opened counted as its member's will, so an empty mount point was listed and numbered like an edit.

**Fix.** The first holder keeps a stock of each folder's names and mount points ([the design](../lost-folders.md)). A folder that has lost its disk gives no list that lacks those files, and answers 503. Followers then serve, and `status` and `doctor` name the cause. `wick confirm` goes on without the files.

**Elsewhere.** The same holds for a disk under a subfolder or above the folder, a bind mount, a start without the disk, and [a folder that can no longer be read](unreadable-subfolder-is-deleted.md). The first start after an upgrade has no stock yet, so only [the bin](../bin.md) guards it.

**Cost.** Each folder has a file in `folder-stock/`. While a disk is missing, mirrors get no list from the first holder. A member who swaps a folder for an empty one must confirm that.

**Test.** `folder.TestAFolderWhoseDiskIsNotMountedIsMissing` and `folder.TestAnEmptyFolderInThePlaceOfAFullOneIsMissing` fail without the stock. `e2e.TestAFollowerServesALostFolderUntilItsMemberConfirms` has the whole case. The finder's script passed three times with its trigger and once without.
