# zip-of-many-files-fills-the-router

State: fixed. Rank 2. Harm: availability.

Publishing a ZIP of a million small files takes the router to about 400 MiB, which a small board may not have.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**Cause.** `zip.NewReader` loads the archive's whole directory before the search's budget of 64 MiB applies. The file is then held back as unread.

**Fix.** At most 8 MiB of a ZIP's directory are read. A ZIP with a longer one is held back as unread, as this one was before.

**Cost.** The budget ends after 65,536 files anyway. A ZIP with fewer is now held back too if its entries take more than 8 MiB, which needs paths of about 200 letters for 30,000 files.

**What stays.** The same test saw 168 MiB for a ZIP with one text of 100 MB, of which `search.unpack` reads 64 MiB into memory. That does not grow with the archive.

**Test.** `metadata.TestAZIPOfManyFilesIsExaminedInBoundedMemory`. Half a million files took 94 MiB there.
