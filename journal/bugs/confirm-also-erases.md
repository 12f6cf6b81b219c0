# confirm-also-erases

State: fixed. Rank 1. Harm: lost data.

`wick confirm` is the remedy for every doubt. While one second router asked for room, it also let all of them erase last copies, then or later.

**Found by.** A model that read [the entry on its messages](confirm-misstates-what-it-erases.md).

**Cause.** One command stood for two decisions, and the member could not give one without the other.

**Fix.** `wick confirm` erases nothing. The consent is `wick history erase NAME / --for-room`, which settles no doubt, and fails unless a second router has asked. `wick status` names it.

**Cost.** A script that made room with `wick confirm` must use the new flag. A consent that 0.7.0 has stored still holds, since the command had told of it.

**Tried and failed.** To drop the consent and leave only erasures was weighed. A full second router would then lack new files for a week, and the member would have to choose paths.

**Test.** `holders.TestABinGivesWayOnlyWhenItsFollowerAndTheMemberAskForThat` and `e2e.TestNoRoomIsMadeUnlessASecondRouterAsks`.
