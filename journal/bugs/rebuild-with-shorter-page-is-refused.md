# rebuild-with-shorter-page-is-refused

State: fixed. Rank 3. Harm: availability.

If a folder was built anew while its router was off, or over more than 10 seconds, and lacked a page and had no newly written one, mirrors were refused and a second router copied no edit until the member ran `wick confirm`.

**Found by.** An independent test of the fixes to lost disks, by a model.

**How it showed.** With both holders up, readers got the old text of a shortened page after 10 s, and 503 after 40 s.

**Cause.** [An older backup](older-backup-empties-follower.md) that is half restored leaves the very same files, and one missing file froze the whole folder.

**Fix.** [Paths are judged one by one](../folder-scans.md). Edits reach followers and mirrors. Only the dropped page is in doubt, and mirrors report it until the member confirms.

**Test.** `folder.TestARebuildThatAddsNothingGivesMirrorsAList`.
