# reused-copy-gives-away-another-history

State: fixed. Rank 1. Harm: exposure.

If a second router joined a site with a folder that had been another site's copy, the new site's owner could list and restore the other's deleted files.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** Each site has its own record in a folder, but all share the bin and the history.

**Fix.** A follower that finds another record notes up to when the bin is not its own: until now, or for a follower from an earlier release until that record was last written. It neither lists, serves, reports nor erases on order what is older, and its history begins then.

**Cost.** The other site's deleted files stay until the follower's own member erases them.

**Tried and failed.** Refusing such a folder was weighed and not built. A mirror's record does not show whether it is of the same site, so no second router could start from a mirror, and those that have joined already would go on leaking.

**Test.** `e2e.TestACopyHasNoHistoryFromItsFoldersEarlierUse`.
