# mirror-misses-mapped-edit

State: open. Rank 3. Harm: wrong answer.

If a program edits a published file through a memory mapping, as some databases do, mirrors and a second router can miss an edit that closely follows another. They get it once the file is next changed or touched.

**Found by.** An independent test of folders, by a model.

**Cause.** Linux changes a file's times only when a clean page is first written to. A hash is remembered for as long as the times and the size stay the same.

**Tried and failed.** The router had Linux start to write out each part of a file before it read that (`sync_file_range`). The pages were then clean, so the next edit changed the times. That ended the bug on ext4 in 30 runs of 30, though not in memory.
On two cores, the first list of 20,000 fresh files took 4.4, 5.0 and 5.3 s, against 3.1, 4.0 and 4.0 s. But on a slow disk [it refused readers in plain use](slow-disk-refuses-fresh-file.md), which is worse, so it was undone.

Three others were not built. Writing out in the background would miss an edit that comes before that. Reading each fresh file again after half a minute would read every new file twice, and do nothing in memory. A lease shows whether a program has the file open for writing, but needs the file's owner and can make other programs' opens fail.

**Test.** `folder.TestASecondEditThroughAMappingChangesTheList`, which is expected to fail on nearly all runs.
