# zip-of-many-files-fills-the-router

State: open. Rank 2. Harm: availability.

Publishing a ZIP of a million small files takes the router to about 400 MiB, which a small board may not have.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**Cause.** `zip.NewReader` loads the archive's whole directory before the search's budget of 64 MiB applies. The file is then held back as unread.

**What to try.** Give the reader of the directory a budget of its own. The same test saw 168 MiB for a ZIP with one text of 100 MB, which `search.unpack` reads into memory. No fix has been tried.

**Test.** `metadata.TestAZIPOfManyFilesIsExaminedInBoundedMemory` is expected to fail. Half a million files take 94 MiB there.
