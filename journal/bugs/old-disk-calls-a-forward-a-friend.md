# old-disk-calls-a-forward-a-friend

State: fixed. Rank 3. Harm: wrong answer.

With one friend, `wick status` told an old disk to add that friend again for a forward or a nickname that had been removed.

**Found by.** An independent test of a member's commands, by a model. Release 0.7.0 has it too.

**Cause.** The advice went by a flag that says how a notice travels, and shortcuts have that too.

**Fix.** It goes by whether a friend was lost.

**Cost.** None is known.

**Tried and failed.** The commits have no other attempt.

**Test.** `home.TestAnOldDiskTakesNoLostNicknameForItsOnlyFriend`.
