# rebuild-doubts-pages-of-a-round-size

State: fixed. Rank 2. Harm: availability.

If a site was built anew while its router was off, a page that had become shorter, and whose size was now a multiple of 512 bytes, gave 503 until `wick confirm`.

**Found by.** An independent test of folders, by a model.

**Cause.** Such a file may be [a restore that broke off](truncated-restore-replaces-whole-file.md), so it was never believed.

**Fix.** If the same scan finds a new content in another of the site's files, and nothing missing or set back, the page is judged like any shorter one: a follower shows whether it is the start of the site's. [A page that alone has changed](lone-page-of-a-round-size-is-doubted.md) is left.

**Cost.** A restore passes if it broke off in its very last file, that was of an earlier version or the site has no follower, and another file was then edited.

**Test.** `folder.TestARebuiltPageOfARoundSizeIsPublished`.
