# mirror-misses-mapped-edit

State: open. Rank 3. Harm: wrong answer.

If a program edits a published file through a memory mapping, as some databases do, mirrors and a second router can miss an edit. That happens in a folder that is kept in memory or in a container's overlay, and elsewhere only if the program writes to one place again and again within moments. They get it once the file is next changed or touched.

**Found by.** An independent test of folders, by a model.

**Cause.** Linux changes a file's times only when a clean page is first written to. A hash is remembered for as long as the times and the size stay the same.

**Fix, in part.** Before the router reads a part of a file, it has Linux start to write that part out. The pages are then clean, so the next edit changes the times. A file system in memory writes nothing out, and an overlay does not pass the request on.
Linux also skips a page that was edited again while it was already on its way to the disk.

**Cost.** Fresh files go to the disk up to 30 s sooner. On two cores and ext4, the first list of 20,000 fresh files of 8 KiB took 4.4, 5.0 and 5.3 s, against 3.1, 4.0 and 4.0 s in turn. For four of 250 MiB it took 1.6, 2.0 and 1.9 s, against 1.5, 1.6 and 1.8 s. A slow disk was not measured.

**Not built.** To wait for a page that is on its way would make each fresh file wait for the disk, and readers with it. A lease shows whether any program has the file open for writing, also in memory, but it needs the file's owner and makes other programs' opens fail.

**Test.** `folder.TestASecondEditThroughAMappingChangesTheList` fails without the fix. `folder.TestASecondEditThroughAMappingInMemoryChangesTheList` is expected to fail.
