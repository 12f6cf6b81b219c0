# slow-clock-hastens-an-erasure

State: open. Rank 3. Harm: lost data.

If an erasure is ordered while a second router's date is days behind, its wait of seven days is shorter by as much once the date is right.

**Found by.** An independent check of a record against the promises, by a model, from reading.

**Cause.** The erasure is due at a time on the wall clock.

**Tried and failed.** [The bin's rule for leaps](slow-clock-empties-the-bin.md) would end it. But a router that was merely off would then keep a withdrawn text past the time that the command had named, which is far more common. It was not built. The mesh's witnesses could date the order instead.

**Test.** `mirror.TestALeapOfTheClockHastensNoErasure`, which is expected to fail.
