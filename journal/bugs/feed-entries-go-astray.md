# feed-entries-go-astray

State: fixed. Rank 2. Harm: wrong answer.

An entry under `xml:base` led to a wrong address, and the second of two entries with one identifier was lost.

**Found by.** A comparison with other readers of feeds, by a model, in Chromium on real routers.

**Cause.** Links were resolved against the feed's address alone, and an identifier was trusted to be unique.

**Fix.** Each `xml:base` counts, as does a front page's `base`, and the result must still be in the mesh. Entries that share an identifier are one only if they share an address too. A page is preferred to other forms of an entry, and RSS's `guid` or `rdf:about` stands in for a missing link.

**Cost.** Entries that share an identifier, or had no link, may show as new once.

**Tried and failed.** Skipping a channel's other elements whole, to pass over a logo's title. An element that is never closed would then have hidden all items.

**Test.** `news.TestEachEntryLeadsToItsOwnPage` and `news.TestTheFeedIsFoundWhereTheFrontPageSays`.
