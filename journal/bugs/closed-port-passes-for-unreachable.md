# closed-port-passes-for-unreachable

State: fixed. Rank 2. Harm: availability.

A reader who asked for a closed port while the site's router was starting waited for 45 s, and was told that the site cannot be reached.

**Found by.** `e2e.TestAnOldDiskBringsBackNothingThatWasWithdrawn`, which had failed 1 of 36 runs. Release 0.5.0 then passed 200 of 200. With the fix of [lone-follower-resets](lone-follower-resets.md), which needs more replies, it failed 6 of 400, and a trace showed why.

**Cause.** A refusal is followed at once by hellos for further picks, unless some are on their way. Hellos that the outage had swallowed counted as such. So the reader asked one pick at a time, with the pause of 8 s that it had reached during the outage.

**Fix.** A first reply ends the wait for picks that were asked earlier. Only hellos whose reply is still needed hold further ones back.

**Cost.** None.

**Tried and failed.** Nothing else was tried.

**Test.** `session.TestAClosedPortIsKnownSoonAfterItsHolderReturns` fails without the fix.
