# slow-clock-empties-the-bin

State: fixed. Rank 1. Harm: lost data.

If a second router ran for a moment with a date over 30 days behind, it erased the versions and collected deliveries of that moment as soon as its clock was right.

**Found by.** An independent check of a record against the promises, by a model, on real routers.

**Cause.** An age was the difference of two readings of the wall clock. A clock that leapt ahead emptied the whole bin in the same way.

**Fix.** Bins and spools note the clock whenever they date or expire anything. Of a leap between two notes one day counts at once, and the rest 30 days later. [An ordered erasure](slow-clock-hastens-an-erasure.md) has a rule of its own.

**Cost.** A router that was off for over a day, or a mirror that is run more rarely than daily, keeps files for longer than 30 days, since that looks like a leap. A monthly mirror keeps them for up to three runs.

**Tried and failed.** Never dating a file earlier than the last one was weighed, and not built: one clock that was ten years ahead would then keep every withdrawn text for ten years.

**Test.** `mirror.TestALeapOfTheClockEmptiesNoBin` and `disk.TestALeapOfTheClockCountsOnlyAfterThirtyDays`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnOverwrittenFileIsSealedAndNeverErased`.
