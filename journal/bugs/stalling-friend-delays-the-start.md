# stalling-friend-delays-the-start

State: open. Rank 2. Harm: availability.

A hostile friend can hold up each start of your router for 20 s, or for 2 minutes if it keeps bringing valid records. That is 30 minutes if no other friend has caught up. The router neither reads nor serves meanwhile, and removing that friend ends it.

**Found by.** A review of the project's known limits, by a model.

**How it showed.** In simulation, a friend that came up and then said nothing delayed the catch-up by 20.0 s. It was not shown on separate processes, since that takes a changed program.

**Cause.** Catching up waits for every friend that is up.

**Fix.** None. A friend that stalls sends the same packets as an honest one on a bad line, which may be the only one that knows of a rekey. So any second that is taken from the first is taken from the second too.

**Tried and failed.** A limit of 6 s in place of 20 ended the test's delay. It was not kept, because it would let [silent-friend-hides-a-rekey](silent-friend-hides-a-rekey.md) happen with any friend that needs 6 to 20 s, and so would trade a wait for a wrong answer. So would the shorter limit only while no doors are missing, since a slow friend's routes may come long before its records.

**Elsewhere.** The same wait follows a pause, or the loss of the last tunnel.

**Cost.** None.

**Test.** `directory.TestAFriendThatStallsDelaysUsNoMoreThanOneThatIsOff`, marked as a known bug.
