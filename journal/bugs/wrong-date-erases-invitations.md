# wrong-date-erases-invitations

State: fixed. Rank 3. Harm: lost data.

A router that ran for a few seconds with its date far ahead erased its unused invitations.

**Found by.** An independent check of a record of requests, by a model. It showed in 2 of 2 runs.

**Cause.** An invitation was erased as soon as the machine's clock said that it had expired.

**Fix.** By that clock, [as witnesses have corrected it](wrong-clock-misdates-an-invitation.md), it is only taken from the tunnels, and returns if the clock does. It is erased once the router's witnesses say that it has expired too.

**Tried and failed.** Nothing.

**Elsewhere.** A newcomer's copy of an invitation is treated alike.

**Cost.** A router without witnesses goes on listing an expired invitation, and would honour it if its clock were set back.

**Test.** `e2e.TestAnInvitationIsErasedOnlyOnceWitnessesSayThatItHasExpired` fails without the fix. The finder's script passed once with its trigger and once without.
