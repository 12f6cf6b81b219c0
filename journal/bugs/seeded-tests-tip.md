# seeded-tests-tip

State: not shown. Rank 2. Harm: checks.

A seeded test of friends who send into a slow line fails after about half of all changes to the random draws.

**Found by.** A review of the journal and the history, by a model, which found it in [a design that changed those draws](../room-for-later-releases.md) but on no list of bugs.

**Which.** It is `TestFriendsWhoSendIntoASlowLineStayUpWhateverTheDraws`, and [the bug behind it](friends-swamp-a-slow-line.md) is open. The simulation of islands is also within a tenth of its bound on updates.

**Why no test shows it.** It is a gap in the tests themselves.
