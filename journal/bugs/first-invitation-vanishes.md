# first-invitation-vanishes

State: fixed. Rank 2. Harm: lost data.

A router with no friend yet silently dropped its invitations after a `chmod`, a backup by hard links or a killed command.

**Found by.** An independent test of the operator's tools, by a model. Its script failed in each of the three ways.

**Cause.** A friendless router dropped its invitations whenever the change time of `state.json` differed from its stamp, since nobody could say whether they had been used.

**Fix.** No invitation is dropped. The running router trusts one that it has seen being made, and any other [waits for the member](snapshot-revives-a-first-invitation.md).

**Cost.** None beyond that entry's.

**Test.** `e2e.TestAFirstInvitationOutlastsAChangeOfMode`.
