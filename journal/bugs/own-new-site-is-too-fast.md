# own-new-site-is-too-fast

State: fixed. Rank 2. Harm: exposure.

While a public site was new, a page that its owner opened could download from it faster than any line allows, and so learn that its reader is the owner.

**Found by.** The project's own notes on an earlier release.

**How it showed.** In virtual time, 16 MiB came in 1.4 s to an owner whose line needs 6.7 s.

**Cause.** [An owner's first visits](../first-visits.md) stay in its router. They were delayed, but not slowed.

**Fix.** All such visits share one imagined line each way, as wide as the narrowest uplink of the leg to the guard.

**Tried and failed.** Adding the line's time to the delay made a small page over three times slower than a stranger's. The later of the two now counts.

**Elsewhere.** That line is steadier than a real one, is at least 1 Mbit/s wide, and is not slowed by downloads from other sites. Whether a page can tell that was not measured.

**Cost.** Until others have made 16 visits, an owner reads its new site no faster than they would.

**Test.** `node.TestAnOwnersDownloadOfItsNewBlockIsNoFasterThanItsLine`, which fails without the fix.
