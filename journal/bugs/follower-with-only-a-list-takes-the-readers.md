# follower-with-only-a-list-takes-the-readers

State: fixed. Rank 2. Harm: availability.

If the first holder was lost just after a returning follower had got its list, that follower took all readers and refused each changed file, though another follower had them.

**Found by.** The audit, in its plan `followers`, on starved cores.

**How it showed.** For 10 s, 22 readings of one page got 503. The record shows that the follower which answered had copied no file since its return, and that the other was about 10 s behind.

**Cause.** Followers were ranked by their latest list, whether or not any of its files had come.

**Fix.** One that keeps files back is ranked by its oldest file. A follower that has itself been away cannot know which of its own files are old, so it takes the other's list for a floor, and does not serve.

**Elsewhere.** Two that are [equally far](half-copied-followers-share-nothing.md) still both serve.

**Cost.** Under a first holder of 0.3.1, which gives no floor, a follower on the far side of a split can now outrank a lagging one after it heals.

**Test.** `holders.TestAFollowerWithOnlyTheLatestEditionGetsFilesFromOneThatHasThem`.
