# mending-sets-lagging-follower-back

State: fixed. Rank 1. Harm: lost data.

A follower that had missed the last edit of a file before the published folder was lost replaced its version with a backup's older one, while the backup was copied in or the folder was mended. The later version was left only in its bin.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model. It showed also with a follower that was never off, and a log that grew until the loss.

**Cause.** The first holder's list gave the file now as in doubt and now as it last was. The follower counted each turn as a missed version, and so asked for the file [whole](../../docs/protocol/folders.md). No hash checks such a reply, and the first holder sent what was on its disk.

**Fix.** Another holder gets 424 for a whole file at a lost place, unless the file is a further one, which takes nothing from a copy. Every other way to fetch a file is checked against the list's hash.

**Considered.** The follower could ask for nothing whole under a list that admits to a fault. One unreadable file would then keep every busy file from it, and older followers would not be covered.

**Cost.** The follower stays behind, so [the mending does not finish](lagging-follower-blocks-mending.md), and the member must copy by hand.

**Test.** `folder.TestHoldersGetNoFileThatMayBeABackups`.
