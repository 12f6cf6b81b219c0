# friend-notices-a-full-line

State: open. Rank 2. Harm: exposure.

Observers who crowd your site can notice which of their friends' lines that fills. With one router in twenty, they then name about one owner in eight, which is twice as many as by visiting.

**Found by.** A model of legs, written by a model, which gave 18% for the best possible guess.

**Cause.** A visitor chooses when a site's leg is full. Its narrowest router has one uplink for all its friends, so each of them gets less of it meanwhile.

**How it shows.** [The study](../one-pacer.md#what-a-friend-can-notice) has two parts. With real tunnels, a friend who downloads through the router told the full spell of 2 s from the other in 200 pairs of 200, as in 0.7.0. Observers who are told what such friends notice named 12% of owners among 1,000 routers, against 5.7% by timing alone.

**Tried and failed.** Sending pages first hides much from a friend's pages, and nothing from its download. A fixed share of the uplink for each friend hides the download's rate, but leaves a leg only that share, and round trips still told.

**Test.** `tunnel.TestAFriendCannotTellThatTheLineIsFull` is expected to fail. So is the subtest `traffic-full-line` of `study.TestDefaultsLeaveOnlyTheFirstHop`: in that small network the analysis names 47% of owners, where every analysis is allowed 20%. `traffic.TestTheWidthOfALegNamesMoreOwners` in `lab/leak/study/studytest` shows that the analysis `traffic-full-line` finds the leak.
