# restore-skips-what-one-follower-erased

State: fixed. Rank 3. Harm: availability.

If one second router had erased a version and another kept it, a restore might not write it. It named the file as unsure. A restore also said nothing of an erasure that had taken only the note of a file which had never reached the copy.

**Found by.** A model that read the code.

**Cause.** Where copies disagreed, the first one's word was taken, also if that was for no file. Such notes did not count as erased.

**Fix.** A restore writes the version that any copy has, and still names it. The notes count.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `history.TestARestoreWritesAVersionThatOnlyOneFollowerHasErased` and `TestARestoreSaysThatAFileWhichNeverCameWasErased`.
