# mirror-misses-mapped-edit

State: fixed. Rank 3. Harm: wrong answer.

If a program edited a published file through a memory mapping, as some databases do, mirrors and a second router could miss an edit that closely followed another, until the file was next changed or touched.

**Found by.** An independent test of folders, by a model.

**Cause.** Linux changes a file's times only when a clean page is first written to. A hash is remembered for as long as the times and the size stay the same.

**Tried and failed.** The router had Linux start to write out each part of a file before it read that (`sync_file_range`). The pages were then clean, so the next edit changed the times. That ended the bug on ext4 in 30 runs of 30, though not in memory.
On two cores, the first list of 20,000 fresh files took 4.4, 5.0 and 5.3 s, against 3.1, 4.0 and 4.0 s. But on a slow disk [it refused readers in plain use](slow-disk-refuses-fresh-file.md), which is worse, so it was undone.

Two others were not built. Writing out in the background would miss an edit that comes before that. A lease shows whether a program has the file open for writing, but needs the file's owner and can make other programs' opens fail.

**Fix.** A file whose stamp has changed while its inode has not is hashed once more 35 s later, when Linux has written its pages out. One of up to 256 KiB is also read at each scan until then. New and renamed files are spared. It is one case of [a stamp that misleads](edit-that-keeps-its-time-is-never-copied.md), so the rest of that fix applies too.

**What is left.** A larger file's second edit can be 35 s late. On a file system in memory no page is ever written out, so later edits wait for the slow hashing or for `wick mirror --verify`.

**Test.** `folder.TestASecondEditThroughAMappingChangesTheList` and `folder.TestALargerFileThatWasEditedInPlaceIsHashedOnceMore`.
