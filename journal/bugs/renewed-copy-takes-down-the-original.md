# renewed-copy-takes-down-the-original

State: fixed. Rank 1. Harm: lost data.

After a member copied a directory and ran `wick renew` there, whatever they removed from the copy was also taken from the original.

**Found by.** An independent test of claims and links, by a model.

**How it showed.** The copy forgot a block and two friends. Within seconds the original had given the block up, erased its serving key and dropped those friends.

**Cause.** Renewing changed only the identity. Both routers had the same notice keys, so each took itself for an old disk of the other.

**Fix.** Renewing draws new keys. An old key ends a grant only if its notice is dated before the renewal, so a renewed old disk still learns what was taken back. Unused invitations stay with the original. See [the design](../notices-and-decisions.md).

**Tried and failed.** Nothing.

**Elsewhere.** It holds in both directions, and for ports and invitations. A revoked link stays dead on both, as at any holder. The copy still has the same joined followers and the same guards, and that was not examined.

**Cost.** The dates come from two clocks if the routers are on two machines. A notice of 0.3.1 has no date, so an original that has not been upgraded can still take things from its copy.

**Test.** `home.TestARenewedCopyAndItsOriginalDoNotAffectEachOther`, which fails with the fix taken out. `renewed.txtar` plays it on real routers. The finder's script passed with and without its trigger, in two runs of each.
