# snapshot-revives-an-unseen-invitation

State: fixed. Rank 3. Harm: exposure.

If you invited your first friend while your router was stopped, and a whole file system later went back to before its next start, the used invitation worked again until it expired. The second friend was unconfirmed, and had other check words.

**Found by.** The fix for [snapshot-revives-a-first-invitation](snapshot-revives-a-first-invitation.md), by a model.

**Cause.** Such a router has the very bytes of one that starts for the first time, and has nobody to ask.

**Fix.** Such an invitation is honoured unasked only while [the machine's memory](../unchecked-routers.md) shows that the state is the last one written. Otherwise the newcomer waits for `wick friend confirm`.

**Cost.** That is also so if the computer restarts between the invitation and the router's first start, and on other systems than Linux.

**Tried and failed.** Having all these invitations wait for the member too was built, and ended the bug. But a script that invites, starts the router and joins, as 0.5.0 allows, then never finished. So it was undone.

**Test.** `home.TestASnapshotFromBeforeTheStartRevivesNoInvitation` fails without the fix. `e2e.TestAFirstInvitationMayComeBeforeTheStart` has the script.
