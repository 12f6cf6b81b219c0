# full-follower-stays-stale

State: fixed. Rank 1. Harm: wrong answer.

A follower with a full disk that had once stood in went on serving old and deleted files beside its first holder, if a link or a port had changed.

**Found by.** An independent test of the core, by a model.

**How it showed.** A minute after the first holder's return, half of the readers got the old page.

**Cause.** The follower gave up on an answer whose links it could not store, before it had concluded that somebody better was up.

**Fix.** It steps back in that case too. It passes over such links for 15 s at a time, so that it still finds out when nobody else serves.

**Elsewhere.** A failed write of `editions.json` was not repeated until the next change, and `status` kept complaining. It is now tried again every 5 s.

**Cost.** Such a follower copies no files until it can store the links.

**Test.** `holders.TestAFollowerThatCannotStoreLinksStillFollowsTheFiles`, which fails without the fix, and `holders.TestEditionsThatCouldNotBeWrittenStayOwed`. The finder's script passed twice with its trigger and once without.
