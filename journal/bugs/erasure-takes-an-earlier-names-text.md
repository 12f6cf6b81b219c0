# erasure-takes-an-earlier-names-text

State: open. Rank 2. Harm: lost data.

If a file was renamed, and release 0.7.0 has sealed the version under its earlier name, an erasure of the later name takes the text from both. The command fails and says so, and you have seven days to cancel.

**Found by.** An independent test of a member's commands, by a model. It is what is left of [sealed-renamed-file-shares-its-bytes](sealed-renamed-file-shares-its-bytes.md).

**Cause.** Such a sealed version has no bytes of its own, and does not say whose it shares. Only a command with the site's key can tell.

**Mended in part.** The command said that the text "may" be lost, and exited with 0. It now fails, and names the way to cancel.

**What to try.** The command could tell the second router which text each such version needs. That must write a further sealed file and replace none, or a thief of the first router could destroy versions without the week's wait. It was not built.

**Test.** `e2e.TestAnErasureLeavesTheTextOfAnEarlierNameThatRelease07HasSealed` is expected to fail.
