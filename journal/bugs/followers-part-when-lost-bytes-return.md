# followers-part-when-lost-bytes-return

State: fixed. Rank 2. Harm: wrong answer.

If the first router failed before either second router had an edit's bytes, then on its return one could show the edit while the other still showed the version before.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** So that a lost edit holds up no others, followers publish changes whose bytes none of them has. That was stored as final, and nothing took it back when bytes came within reach. A follower that had given the notice also passed the first holder's word on unchecked.

**Fix.** What followers publish among themselves is final only for one that lacks nothing. For any other it lapses while it hears the first holder, or has bytes in whose place another shows the version before. No follower passes on more than it has made firm.

**Cost.** A follower that lacks bytes and restarts must meet another, or give a notice, before it shows those changes again. If the signpost's one notice has been given, they wait for another holder or `wick confirm`.

**Test.** `holders.TestFollowersThatBothLackAnEditStillAgreeWhenTheFirstReturns`.
