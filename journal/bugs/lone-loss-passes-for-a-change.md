# lone-loss-passes-for-a-change

State: open. Rank 2. Harm: lost data.

If an accident deletes a single file, or puts in a version that wick never saw, that passes for your own change, and a second router erases the good version after 30 days.

**Found by.** The fixes of [partial-disk-loss-passes-for-deletions](partial-disk-loss-passes-for-deletions.md) and [restore-in-place-passes-for-edits](restore-in-place-passes-for-edits.md), of which it is the rest.

**Cause.** The disk is then just as after an ordinary deletion or edit.

**Tried and failed.** Nothing was built. Keeping every version until `wick confirm` would end it, but the status would then always ask for that, and a real loss would no longer stand out. A file's time going backwards would show some restores, but the edition does not carry it.

**Test.** `mirror.TestASingleFileThatVanishesIsKeptUntilConfirmed`, which is expected to fail.
