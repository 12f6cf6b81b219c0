# snapshot-revives-an-unseen-invitation

State: open. Rank 3. Harm: exposure.

If you invite your first friend while your router is stopped, and a whole file system later goes back to before its next start, the used invitation works again until it expires. The second friend is unconfirmed, and has other check words.

**Found by.** The fix for [snapshot-revives-a-first-invitation](snapshot-revives-a-first-invitation.md), by a model.

**Cause.** Such a router has the very bytes of one that starts for the first time, and has nobody to ask.

**Tried and failed.** Having these invitations wait for the member too was built, and ended the bug. But a script that invites, starts the router and joins, as 0.5.0 allows, then never finished. So it was undone.

**Test.** `home.TestASnapshotFromBeforeTheStartRevivesNoInvitation`, which is expected to fail.
