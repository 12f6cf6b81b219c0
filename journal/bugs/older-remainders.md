# older-remainders

State: closed. Rank 2. Harm: wrong answer.

This entry had four faults that were noted for 0.7.0, of which three have now been tried and one read.

**Found by.** A review of the journal and the history, by a model, which found it in the entries on [undoing](undo-misses-files-out-of-reach.md), [restored directories](restored-directory-hides-later-edits.md) and [renewed copies](renewed-copy-takes-down-the-original.md) but on no list of bugs.

| Fault | Result |
| --- | --- |
| After an old disk, `wick allow --undo` leaves a file served | The command fails while a second router may have it: `e2e.TestAnUndoFailsWhileOnlyAFollowerThatIsOffHasTheFile` |
| An edit that undoes another goes unseen | [Shown, and open](undo-beside-an-old-directory-is-unseen.md) |
| A renewed copy keeps the original's second routers | [Shown, and open](renewed-copy-takes-the-second-router.md) |
| It keeps the original's guards | It does, by reading. That is left, since `wick renew` also serves a router that has no twin, and each new guard is one more chance of a hostile one |

A model that had not written this failed to refute its closing: it found no promise that a shared guard breaks, and the two faults that showed have open entries.
