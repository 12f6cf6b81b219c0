# audit-joins-two-releases-for-an-instant

State: fixed. Rank 3. Harm: checks.

The audit's upgrade plans could record, for a few microseconds, a working link between two releases that cannot talk.

**Found by.** `upgrade-followers --seed 9`. Of 61 refusals, 59 passed as [an open bug](restarted-follower-refuses-an-edit.md). The last two failed the run, since the record let the first holder reach their reader for an instant.

**Cause.** One router noted the link's mend while another noted its own stop, at the same time and in either order.

**Fix.** The router that upgrades notes the change itself, between its stop and its start.

**Tried and failed.** Nothing.

**Since then.** The plans upgrade from a release that can talk, and note no such change.

**Test.** `plan.TestNoLinkIsCutDuringAnUpgrade`.
