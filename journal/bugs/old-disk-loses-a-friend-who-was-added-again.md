# old-disk-loses-a-friend-who-was-added-again

State: open. Rank 3. Harm: availability.

An old disk drops a friend whom you have since removed and added again, if no other friend has your later decisions. If that leaves you with no friend, `wick status` prints the command that adds them again.

**Found by.** An independent test of keys and links, by a model. It showed in 3 of 3 runs.

**Cause.** The router ends the tunnel as soon as it hears of the removal. It asks for its sealed copy only afterwards, and that alone has the later decision.

**Fix.** In part. The card of the last friend is kept for 30 days with the note of the removal, so it need not be fetched again. The card is not shown if that friend was never confirmed, and not kept if another friend remains.

**Tried and failed.** Pausing the last friend in place of removing it let `wick friend resume` restore the site. But a friend who was removed for good then stayed listed too. `home.TestWhatIsTakenBackOnOneOldDiskStaysSoOnAnother` failed with all 20 seeds, and `home.TestAnOldDiskLosesNothingThatWasAddedSince` failed as well.
Keeping the tunnel until the copy has come was not built, since a removed friend could then keep it by sending none.

**Cost.** `state.json` has a further key, and a removed friend's address stays on that disk for 30 days more.

**Elsewhere.** If the old disk loses several friends, the status has only the last one's card, who may be one that was removed for good. A tester saw that once.

**Test.** `e2e.TestAnOldDiskGetsBackItsOnlyFriendWhoWasAddedAgain` is expected to fail. `e2e.TestAnOldDiskKeepsTheCardOfItsOnlyFriendWhoWasAddedAgain` shows the remedy.
