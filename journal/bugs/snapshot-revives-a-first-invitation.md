# snapshot-revives-a-first-invitation

State: fixed. Rank 3. Harm: exposure.

If a whole file system went back to a time when its router had no friend, a used invitation worked again until it expired.

**Found by.** Reasoning, while [invitations](../invitations.md#old-disks) were built.

**Cause.** Such a router cannot be told from the original, and has nobody to ask. The second friend is unconfirmed, and has other check words.

**Fix.** An invitation that was on the disk at the start makes no friend until the router has caught up. The first key that comes with it meanwhile is stored, and gets no answer. `wick status` tells the member, who compares the check words and runs `wick friend confirm`. A friendless router still honours one that [no router has seen](snapshot-revives-an-unseen-invitation.md), unless its directory may be a copy.

**Cost.** If a first member restarts her router after inviting, `wick join` says that it does not answer until she confirms the newcomer. She has to do that anyway before she can read or serve. `state.json` has version 7.

**Test.** `e2e.TestAfterARestartAFirstInvitationWaitsForItsMember`.
