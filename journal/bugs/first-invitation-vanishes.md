# first-invitation-vanishes

State: open. Rank 2. Harm: lost data.

A router with no friend yet silently drops its invitations after a `chmod`, a backup by hard links or a killed command. Invite again if `wick join` says that it does not answer.

**Found by.** An independent test of the operator's tools, by a model. Its script failed in each of the three ways.

**Cause.** `stateToChange` drops a friendless router's invitations whenever the change time of `state.json` differs from its stamp, since nobody could say whether they have been used.

**Fix.** None has been tried. Dropping them only when the file was born after its stamp would let a used invitation work again after `cp -a` over the directory, which leaves the same traces as `chmod`. They could be paused until the member confirms them, which would also narrow [the case of a snapshot](snapshot-revives-a-first-invitation.md).

**Test.** `home.TestAFirstInvitationOutlastsAChangeOfMode`, which is expected to fail.
