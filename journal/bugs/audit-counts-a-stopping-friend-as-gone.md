# audit-counts-a-stopping-friend-as-gone

State: fixed. Rank 3. Harm: checks.

The audit's check **alone** blamed a router for answering while its last friend was still stopping.

**Found by.** One of 14 runs of the plan `short` on two cores. A starved friend kept its tunnel for 9 s after the signal to stop.

**Cause.** The check counted a friend as gone from that signal. A router that is told to stop first lets its connections end, and keeps its tunnels meanwhile.

**Fix.** The record has the time of the last datagram or bytes that a stopping router sent on each link. Its friend's 2 s begin then, or at an earlier cut of that link. What excuses a late answer is unchanged.

**Tried and failed.** Nothing else was built. Going by the end of the process would have been simpler, but blind for as long as a router lingers after closing its tunnels.

**Test.** `check.TestAStoppingFriendIsGoneWithItsLastWord`.
