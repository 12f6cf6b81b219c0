# upgraded-follower-cannot-restore

State: fixed. Rank 3. Harm: wrong answer.

A follower that had joined with 0.3.1 after a later release's `--new-links` could not restore an earlier backup once it was upgraded. Its takeover also revoked the good link of a reader whose first link had been revoked before. No release had this.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Release 0.3.1 drops the leap of the count of renewals, so the follower's links seemed to be the block's first. A restore mixed two sets of links, and a takeover heeded revocations from before its own links were made.

**Fix.** Such a follower keeps its links in a restore, and a takeover begins at the count that gives the block's main link.

**Cost.** Such a restore brings no readers, as with any backup from before new links.

**Test.** `home.TestAFollowerThatHasDroppedTheEraKeepsItsLinks` fails without the fix. The finder's script passed once with its trigger and once without.
