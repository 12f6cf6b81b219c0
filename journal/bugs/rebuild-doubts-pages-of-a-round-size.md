# rebuild-doubts-pages-of-a-round-size

State: open. Rank 2. Harm: availability.

If a site is built anew while its router is off, a page that has become shorter, and whose size is now a multiple of 512 bytes, gives 503 until `wick confirm`.

**Found by.** An independent test of folders, by a model.

**Cause.** Such a file may be [a restore that broke off](truncated-restore-replaces-whole-file.md), so `mayBeTruncated` never believes it.

**Tried and failed.** Nothing was built. It could be compared with each version in a follower's bin, but the start of a version that the bin lacks would then pass for an edit.

**Test.** `folder.TestARebuiltPageOfARoundSizeIsPublished`, which is expected to fail.
