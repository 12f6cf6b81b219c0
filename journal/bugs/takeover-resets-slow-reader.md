# takeover-resets-slow-reader

State: fixed. Rank 2. Harm: availability.

A program that read more slowly than the mesh delivered was reset when the second holder took its download over.

**Found by.** An independent test of the ways in, by a model.

**How it showed.** A reader at 300 kB/s was reset after about 10 MB, in 3 of 3 downloads.

**Cause.** The stand-in acknowledged the compared bytes as read, although the program had not read them. The new holder sent a whole window on top of the old one, which passed the limit of 8 MiB.

**Fix.** A stand-in reports no more as read than the program has read, and asks for a window that lets it catch up.

**Cost.** None was found.

**Test.** `e2e.TestAReaderThatIsAWholeWindowBehindIsTakenOver` fails without the fix. The finder's script passed once with its trigger and once without.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
