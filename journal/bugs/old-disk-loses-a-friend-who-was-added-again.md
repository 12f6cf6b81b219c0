# old-disk-loses-a-friend-who-was-added-again

State: fixed. Rank 3. Harm: lost data.

An old disk dropped a friend whom you had since removed and added again, if no other friend had your later decisions.

**Found by.** An independent test of keys and links, by a model. It showed in 3 of 3 runs.

**Cause.** The router ended the tunnel as soon as it heard of the removal. It asks for its sealed copy only afterwards, and that alone has the later decision.

**Fix.** A tunnel that is up outlasts that news until the copy has come, and for 20 s at most. Meanwhile the friend counts as unconfirmed, so it carries none of the member's traffic, and it gets no page. A friend who was added again then returns paused.
In case no copy comes, the card of the last friend is kept for 30 days with the note of the removal, so it need not be fetched again. The card is not shown if that friend was never confirmed, and not kept if another friend remains.

**Tried and failed.** Pausing the last friend in place of removing it let `wick friend resume` restore the site. But a friend who was removed for good then stayed listed too. `home.TestWhatIsTakenBackOnOneOldDiskStaysSoOnAnother` failed with all 20 seeds, and `home.TestAnOldDiskLosesNothingThatWasAddedSince` failed as well.
A notice for each such addition would need no tunnel. It was not built, since the removal's notice may come first and end the tunnel.

**Cost.** A removed friend who sends no copy can use the mesh through an old disk for 20 s longer. `state.json` has a further key, and a removed friend's address stays on that disk for 30 days more.

**Elsewhere.** If the old disk loses several friends, the status has only the last one's card, who may be one that was removed for good. A tester saw that once.

**Test.** `e2e.TestAnOldDiskGetsBackItsOnlyFriendWhoWasAddedAgain` fails without the fix. `e2e.TestAnOldDiskKeepsTheCardOfItsOnlyFriendWhoWasAddedAgain` has a friend who sends no copy.
