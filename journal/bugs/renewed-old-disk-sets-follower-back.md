# renewed-old-disk-sets-follower-back

State: fixed. Rank 1. Harm: lost data.

`wick renew` on an old disk made the second router replace its later files with the old ones, without a warning.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The follower dropped a later file, and readers got the old front page.

**Cause.** There were two. Followers knew a folder by its notice, which renewing replaced. And the seal of its editions derived from the router's identity, so the follower's count passed for another router's.

**Fix.** A renewal keeps both: the offer names the folder's first notice, and the state keeps the seals.

**Tried and failed.** With only the first half, the finder's script still failed.

**Elsewhere.** Mirrors keep their order across a renewal for the same reason. If `identity.json` was lost, the seals are lost with it. A follower of 0.3.1 still takes the folder for another one.

**Cost.** A renewed copy and its original share a seal, so if both lead one follower, each takes the other's changes for those of a lost time, and says so.

**Test.** `home.TestARenewedFolderStaysTheSameToFollowersAndMirrors`, which fails without either half. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
