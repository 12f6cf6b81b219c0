# untold-edit-waits-for-whole-scan

State: fixed. Rank 1. Harm: wrong answer.

In a folder of over about 5,000 files, an edit that Linux cannot report waited for a whole scan before it reached a second router: up to 5 minutes among 100,000 files. That is an edit through a memory mapping whose opening the router has not heard, as before its start, or through an outside hard link to a file for which the system has no watch to spare.

**Found by.** Reading the promises beside [the design of large folders](../large-folders.md#notifications).

**Cause.** Such a folder was scanned whole only once in 3 ms for each file, and only its directories were watched. They tell of no write through any mapping or any outside link.

**Fix.** Every followed folder is scanned whole often enough to stamp any edit within 12 s. That holds while a walk takes up to 4 s, and [slower ones](slow-walk-delays-untold-edit.md) have their own entry.
Most such edits are found sooner. A mapping keeps its file open, so the router counts opens and closes. Every 5 s it looks at the open files, and at those that a writer has closed. It also watches each file itself, which tells of writes under any name. All folders together take up to half of `fs.inotify.max_user_watches` for that, and give way to directories. Mounts, and up to 1,000 files that had further links at their last scan, are looked at as before. Where notifications overflow or are missing, the scan is whole.

**Cost.** A whole walk about every 11 s, which for 100,000 files is a few percent of a core. A watch keeps its file's inode in the kernel's memory, about 1 kB. Linux's default limit allows 1% of all memory for that.

**Why nothing cheaper does.** Without root, Linux tells of a write only by a watch on the file or on the directory that it was opened in, and it bounds their number, in fanotify too. A write through a mapping causes no event at all, so only its open can be heard, and not by a router that starts later. Another user's open files cannot be listed, and a lease needs the file's owner, which the packaged service is not.
Linux also drops opens when its queue overflows, and merges two in a row on a file with no watch of its own. The router keeps count of up to 25,000 open files.
Any file may then have changed, so each must be asked within 15 s. For 100,000 cached files, a loop in C with nothing but `fstatat` took 0.19 to 0.22 s of processor time in six runs. That is 1.3% of a core for good, where the whole router is to rest at 1%, and 13% for a million. A disk that has to be read cannot keep up at any price.
A reader who gets the file from the first holder ends the wait, as does any list or status, so "in step" stays true and every change arrives.

**Tried and failed.** A whole scan once in 1 ms for each file took 1.7% of a core, against an aim of 1%, and still left 100 s.

**Test.** `folder.TestAnEditThatLinuxCannotReportArrivesInTime`. The quicker ways have `folder.TestAnEditThatNoDirectoryTellsOfNeedsNoWholeScan`, `folder.TestAnEditByAMappingNeedsNoWatchOnItsFile`, `folder.TestAChangeArrivesWithoutItsHint` and `folder.TestADiskThatIsMountedNeedsNoHint`.
