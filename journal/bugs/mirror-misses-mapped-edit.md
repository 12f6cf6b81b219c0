# mirror-misses-mapped-edit

State: open. Rank 3. Harm: wrong answer.

If a program edits a published file through a memory mapping, as some databases do, mirrors and a second router can miss an edit that closely follows another. They get it once the file is next changed or touched.

**Found by.** An independent test of folders, by a model.

**Cause.** Linux changes a file's times only when a clean page is first written to. A hash is remembered for as long as the times and the size stay the same.

**Tried and failed.** Nothing was built. Reading each fresh file again after half a minute would only shorten the wait. Having the system write the file out before it is hashed would slow every list after a rebuild, and does nothing on a file system in memory.

**Test.** `folder.TestASecondEditThroughAMappingChangesTheList`, which is expected to fail on nearly all runs.
