# renewed-old-disk-cannot-unlock-links

State: fixed. Rank 2. Harm: lost data.

After an old disk and `wick renew`, neither friend's words opened the member's secret links.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The words derive from the asker's key. The boxes were for the former key, which friends dropped with the old card.

**Fix.** A router keeps a removed friend's words under a keyed hash of the name, for 30 days or while a friend has that name. `wick friend unlock` prints a line for each card.

**Elsewhere.** A friend who removed the old card under 0.7.0, or gives the new one another name, has no such words.

**Cost.** Whoever seizes a router can test guesses at the names of friends who were removed in the last 30 days.

**Test.** `e2e.TestARenewedOldDiskUnlocksItsLinksByTheWordsForItsFormerCard`.
