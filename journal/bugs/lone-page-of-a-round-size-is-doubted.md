# lone-page-of-a-round-size-is-doubted

State: open. Rank 3. Harm: availability.

If a site is built anew while its router is off, and its only changed page has shrunk to a multiple of 512 bytes, that page gives 503 until `wick confirm`.

**Found by.** What is left of [rebuild-doubts-pages-of-a-round-size](rebuild-doubts-pages-of-a-round-size.md).

**Cause.** The folder is just as after a restore that broke off in an earlier version of its last file.

**Tried and failed.** Nothing was built. It could be compared with each version in a follower's bin, but the start of a version that the bin lacks would then be served as a page.

**Test.** `folder.TestTheOnlyNewPageOfARebuildIsPublishedAtARoundSize`, which is expected to fail.
