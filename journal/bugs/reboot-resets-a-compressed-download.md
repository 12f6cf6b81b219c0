# reboot-resets-a-compressed-download

State: fixed. Rank 2. Harm: availability.

The compressed download of a long text was reset when the site's router restarted, if other readers of long texts came first.

**Found by.** An independent test of clients, by a model, in 3 runs of 3.

**Cause.** A router that has no room for another compressed text sends the plain one, which cannot finish a compressed download.

**Fix.** The reader asks again with `identity;q=0`. A router without room then compresses the text twice: once for its length and digest, and once as it sends it. That takes a compressor, and no room for the text.

**Not built.** To wait for room, or to ask again later. Others can hold that room for minutes, and a reader waits for 25 s.

**Cost.** Up to 16 further compressors of a megabyte each. Beyond those the answer is 503, and the reader tries again. A holder of 0.7.0 ignores the request's wish.

**Test.** `folder.TestAReaderWhoCanUseNothingElseGetsTheSameCompressedTextFromABusyRouter` and `fetch.TestACompressedDownloadIsAskedForAgainOnlyInItsCoding`.
