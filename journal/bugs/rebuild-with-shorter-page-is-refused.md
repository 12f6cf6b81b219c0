# rebuild-with-shorter-page-is-refused

State: open. Rank 2. Harm: wrong answer.

If you build a folder anew while its router is off, dropping a page and editing only the one written last, without making it longer, wick takes that for a restore. A second router serves the old pages for 20 seconds, and then they and new mirrors are refused until you run `wick confirm`. This is new in 0.4.0.

**Found by.** An independent test of the fixes to lost disks, by a model.

**How it showed.** With both holders up, readers got the old text after 10 s, and 503 after 40 s.

**Cause.** The file that was written last may be one that a restore has not finished, so it counts as edited only if it has grown.

**Tried and failed.** Nothing was built. The fix that brought this stays, since [the bug that it mended](restore-across-a-restart-empties-follower.md) took files from both holders without a word, and here `status` says what to do. A file that is no prefix of its earlier version cannot be a half-made copy of it, but the stock keeps only each file's sum.

**Test.** `folder.TestARebuildThatShortensItsLastPageIsNoRestore`, which is expected to fail.
