# A friend's silence outlasts a quick restart

**Problem.** A router that restarts has its routes, directory and legs after 0.6 s. If any friend is off it then waited until 20 s, since that friend
[alone may know of a rekey](bugs/silent-friend-hides-a-rekey.md). In `lanternwick-30000`, 52% of the routers that are awake have such a friend.
A router that only lost its line for a moment already waited just 6 s for a friend that it had missed for 20 s before. A restart forgot that.

**Decision.** While a friend has been missed for 20 s, the router notes its key and the time every 3 s, and at once when the set changes. The next run hands both
to the directory, whose rule for short outages does the rest. So the rule and the first promise are unchanged, and a crash counts like an orderly stop.

| In virtual time, among 12 routers, 3 seeds | Before | After |
| --- | --- | --- |
| Until the router may read and serve | 20.1 s | 6.06 s |
| Until it has read a page | | 6.7 s |
| Until a reader who waited has its page | | 7.0 to 7.3 s |

The 6 s are the time in which a friend who must dial us is sure to have done so, and so are the floor under this promise.
An absence seems up to 4 s longer than it was, so restarts of up to 16 s gain. Waking and longer stops still wait for 20 s.

| Option | Why not |
| --- | --- |
| Listen for 1 s once a friend in the main mesh has caught us up | In a prototype, the slowest 0.1% of 500 routers with sleepers fell from 18.2 to 5.9 s. But it reopens the bug above |
| Keep the note in `hiding.state` | That file has up to 35 kB and is synced. Half of all routers would write it every few seconds, for ever |
| Write the note only at an orderly stop | A crash would gain nothing |
| Keep the set in `hiding.state`, and the time elsewhere | On a full disk the time could be renewed and the set not. One note simply expires |
| Trust the wall clock across boots | A machine with no clock of its own takes up the time of its shutdown, so a week would pass for seconds. On Linux the note counts only in its own boot |

**What is left.** A friend who returns in the milliseconds before a crash may still be in the note. It is then waited for 6 s, and longer with each sign of it.

**Tests.** `node.TestAQuickRestartBesideAFriendWhoIsOffReadsAndServesSoon` and `node.TestARestartShortensTheWaitOnlyForAFriendWhoWasMissedUntilJustBefore`.
