# leap-shuts-out-follower-in-step

State: fixed. Rank 3. Harm: availability.

A folder was edited while its router was off. One follower copied the edit and was stopped within 10 s of the start, while another was off. It then would not serve alone, though it had the present files. No release had this.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** After 10 s the same files [took a higher number](old-disk-gives-too-low-a-floor.md) for the other follower's sake, and so did the floor.

**Fix.** The first holder notes who had those files before the leap. If that follower has not taken the new number, it waives the floor for just that tag, and the next change raises another. Letting any follower pass a floor with its own tag would be wrong, since the first holder would take it for shut out. Leaping at once would use up the numbers in plain use.

**Cost.** One waiver and one more floor for that absence. The follower still waits if the first holder stops between the floor and the waiver.

**Test.** `holders.TestASignpostShutsOutNoFollowerThatHasJustLeftWithThoseFiles`. The finder's script passed with its trigger, and without.
