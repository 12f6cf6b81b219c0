# snapshot-revives-a-first-invitation

State: open. Rank 3. Harm: exposure.

If a whole file system goes back to a time when its router had no friend, a used invitation works again until it expires.

**Found by.** Reasoning, while [invitations](../invitations.md#old-disks) were built.

**Cause.** Such a router cannot be told from the original, and has nobody to ask. The second friend is unconfirmed, and has other check words.

**Fix.** None. Dropping invitations at every start would break each one that a first member makes before running the router, or before a restart.

**Test.** `home.TestASnapshotOfAFriendlessRouterRevivesNoInvitation`, which is expected to fail.
