# full-follower-never-deletes

State: fixed. Rank 2. Harm: availability.

A follower whose disk had filled could not take up a deletion, so it stayed behind for good and could serve the deleted file.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** A second film filled a disk of 30 MB. A minute after the first was deleted at the site, the follower still had it.

**Cause.** The new list must be written before a file is removed, and an unfinished download had taken the last byte.

**Fix.** After a failed write, a copy first regains room for its list and record, and then fetches only what fits. See [the bin](../bin.md#a-full-disk).

**Elsewhere.** `wick mirror` shares the code.

**Cost.** The end of an unfinished file may have to be fetched again.

**Test.** `mirror.TestAFullFollowerTakesChangesAndRecoversOnceTheSiteFits`, which fails when no room is made. The finder's script passed in two runs with its trigger and in one without.
