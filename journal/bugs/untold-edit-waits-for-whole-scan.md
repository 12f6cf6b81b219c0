# untold-edit-waits-for-whole-scan

State: open. Rank 3. Harm: wrong answer.

In a folder of over about 5,000 files, an edit that Linux does not report can take longer than 15 s to reach a second router: up to 5 minutes among 100,000 files.

**Found by.** Reading the promises beside [the design of large folders](../large-folders.md#notifications).

**Cause.** Such a folder is scanned whole only once in 3 ms for each file. Linux reports no write through a memory mapping, nor through a hard link outside the folder. A reader who gets the file from the first holder ends the wait, as does any list or status, so "in step" stays true.

**Fix.** Only in part. Mounts are looked at every 5 s, and so are up to 1,000 files that had further links when they were last scanned. Where notifications overflow or are missing, every scan is whole.

**Tried and failed.** A whole scan once in 1 ms for each file took 1.7% of a core, against an aim of 1%, and still left 100 s. A watch on each file would report the links, but not the mappings, and the system's limit on watches is often below 100,000.

**Test.** `folder.TestAnEditByALinkThatIsNewerThanTheLastWholeScanArrivesInTime`, which is expected to fail. The mended part has `folder.TestAChangeArrivesWithoutItsHint` and `folder.TestADiskThatIsMountedNeedsNoHint`.
