# restart-loses-the-leap

State: fixed. Rank 2. Harm: wrong answer.

A first holder on an old directory, with a changed folder, was restarted within 10 s. Its floor was then [too low](old-disk-gives-too-low-a-floor.md), and a follower that was off served deleted files alone.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** It leapt only if its files were not those that it had started with, and the short run had stored the changed ones. After a snapshot, the short run also wiped out the only cause for doubt.

**Fix.** The doubt is stored, with the tag and the floor from before it, and with which followers have asked since. It ends only when the count is past all that the others may have.

**Cost.** A few more bytes in `editions.json`. A follower that has asked in the short run is not doubted again, so plain use is as before.

**Test.** `holders.TestADoubtOutlastsShortRuns`. The finder's script passed with its trigger, and without.
