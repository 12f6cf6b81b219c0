# older-remainders

State: not shown. Rank 2. Harm: wrong answer.

After an old disk, `wick allow --undo` may leave a file served and an edit that undoes another may go unseen, and a renewed copy keeps the original's second routers and guards.

**Found by.** A review of the journal and the history, by a model, which found it in the entries on [undoing](undo-misses-files-out-of-reach.md), [restored directories](restored-directory-hides-later-edits.md) and [renewed copies](renewed-copy-takes-down-the-original.md) but on no list of bugs.

**Why no test shows it.** It was noted for 0.7.0, and nobody has tried it since the changes to second routers and old disks.
