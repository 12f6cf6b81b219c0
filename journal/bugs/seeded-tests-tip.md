# seeded-tests-tip

State: open. Rank 3. Harm: checks.

A seeded test of friends who send into a slow line fails after about one change to the random draws in 13.

**Found by.** A review of the journal and the history, by a model, which found it in [a design that changed those draws](../room-for-later-releases.md) but on no list of bugs.

**Which.** It is `TestFriendsWhoSendIntoASlowLineStayUpWhateverTheDraws`, which plays 16 seeds. The simulation of islands is also near its bound, with 531,000 updates of 600,000.

**Cause.** [The bug behind it](friends-swamp-a-slow-line.md) is open. Each row has a buffer of 0.1 s.

| Line and friends | Seeds in which a tunnel went down | The test plays it |
| --- | --- | --- |
| 64 kbit/s, 3 | 1 of 200, against 7 for 0.7.0 | Yes |
| 1 Mbit/s, 16 | 0 of 40 | Yes |
| 64 kbit/s, 2 | 33 of 200 | No |
| 128 kbit/s, 3 | 39 of 200 | No |

**Not done.** To let one of the test's seeds fail would end the tipping, and weaken the test. A commit's verdict does repeat, so whoever changes the draws sees the failure before a merge.

**Test.** `tunnel.TestFriendsWhoSendIntoASlowLineStayUpInManyMoreDraws`, which is expected to fail, and passes with draws that do not show the bug.
