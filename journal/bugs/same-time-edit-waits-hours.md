# same-time-edit-waits-hours

State: fixed. Rank 1. Harm: wrong answer.

On exFAT under FUSE or on a share, an edit that kept a file's size and times reached a second router only after about an hour for each GB of the folder.

**Found by.** Reading the journal, by a model. It was left of [edit-that-keeps-its-time-is-never-copied](edit-that-keeps-its-time-is-never-copied.md).

**Cause.** Only the slow hashing found it. Such disks had no notifications, and a notification only had the stamp looked at.

**Fix.** On Linux, folders on such disks are watched whatever their size, and are still scanned whole. A file that was written to, and whose stamp is as before, is hashed again at once. [Edits of which the system does not tell](traceless-edit-waits-for-hashing.md) have their own entry.

**Cost.** Each such folder takes two inotify instances, and a watch for each directory.

**Test.** `folder.TestAWriteThatKeepsItsStampArrivesAtOnce`.
