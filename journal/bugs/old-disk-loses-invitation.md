# old-disk-loses-invitation

State: fixed. Rank 2. Harm: lost data.

An invitation from `wick invite` vanished without a word when an earlier disk was put back.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The sealed copy left out friends' invitations.

**Fix.** It has each unused one's name, and `wick status` says whom to invite again. The secret stays out, since whoever has the old disk can read the copy.

**Cost.** The member must send a new invitation.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnOldDiskNamesTheInvitationsThatItHasLost`.
