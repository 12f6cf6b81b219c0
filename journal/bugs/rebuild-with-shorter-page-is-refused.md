# rebuild-with-shorter-page-is-refused

State: open. Rank 3. Harm: availability.

If you build a folder anew while its router is off, or over more than 10 seconds, and it lacks a page and has no newly written one, wick cannot tell that from a restore. Readers get the pages that are there, but mirrors are refused, and a second router copies no edit, until you run `wick confirm` as `wick status` asks. This is new in 0.4.0.

**Found by.** An independent test of the fixes to lost disks, by a model.

**How it showed.** With both holders up, readers got the old text of a shortened page after 10 s, and 503 after 40 s.

**Cause.** The first holder left readers to its follower, which had been told to keep that page back.

**Fix, in part.** The first holder answers itself unless a restore is seen to go on, so readers get the new text.

**What is left.** [An older backup](older-backup-empties-follower.md) that is half restored leaves the very same files. A list without the missing ones would take them from every copy, so [the member must say](../lost-folders.md#telling-a-restore-from-a-rebuild).

**Test.** `folder.TestARebuildThatAddsNothingGivesMirrorsAList`, which is expected to fail. `holders.TestNoOldPageIsServedOrLostAfterARebuild` has the mended part. The finder's script passed once with its trigger, and once without.
