# stalling-friend-delays-the-start

State: open. Rank 2. Harm: availability.

A hostile friend can hold up each start of your router for 2 minutes, if it keeps bringing valid records. That is 30 minutes if no other friend has caught up. The router neither reads nor serves meanwhile, and removing that friend ends it.

**Found by.** A review of the project's known limits, by a model.

**How it showed.** In simulation, a friend that brought 4,500 records slowly delayed the catch-up by 42 s. One that says nothing costs 20 s, as one that is off does.
Among real routers, an honest friend that ran for 50 ms in every 2 s [held up a restart for 33 s](../second-check-of-0.7.md), though another friend was sound. It came up after 10 s, and then had its own 20 s.
After a power cut, the slow friend can be one that [fills an empty disk on a starved machine](../late-offers.md#an-old-disks-first-page).

**Cause.** Catching up waits for every friend that is up.

**Fix.** None. A friend that stalls sends the same packets as an honest one on a bad line, which may be the only one that knows of a rekey. So any second that is taken from the first is taken from the second too.

**Tried and failed.** A limit of 25 s in place of 2 minutes ended that delay. But the router then went on without 9 of the 20 rekeys that the slow friend had, so it trades a wait for [a wrong answer](silent-friend-hides-a-rekey.md). A limit of 6 s for a friend that says nothing did the same.

**Elsewhere.** The same wait follows a pause, or the loss of the last tunnel.

**Cost.** None.

**Test.** `directory.TestAFriendThatBringsRecordsSlowlyIsHeardOutInTime` is expected to fail on the time, and must find every rekey.
