# publish-prints-a-revoked-main-link

State: fixed. Rank 2. Harm: wrong answer.

On an old disk, `wick publish`, `wick claim` and `wick inbox` printed a site's main link although you had revoked it since. If the router caught up while they waited, they even succeeded.

**Found by.** An independent test of [sealed copies with receipts](../testing-saved-at-a-friend.md), by a model.

**Cause.** They printed the link that the state had before their wait. Only [`link add`](stopped-router-gives-out-revoked-link.md) asked whether the state might be out of date.

**Fix.** They look again after the wait. If the link is not new and the state is still in doubt, they print none and exit with 3.

**Elsewhere.** `wick status`, `wick site list` and `wick link list` show what the disk has. A first member on another system than Linux is always in doubt, and needs those. `wick invite --link SITE` had the same fault, and now fails too, unless the router has no friend to ask.

**Test.** `e2e.TestAnOldDiskPrintsNoRevokedMainLink` fails without the fix, in both ways.
