# busy-reader-crawls-without-heralds

State: fixed. Rank 3. Harm: availability.

While all of a site's heralds are gone, a reader gets only about two new connections a second to it, and if it opens more, some wait for over 30 s.

**Found by.** A search for the cause of [a stall in the audit](one-reader-stalls-as-a-follower-pauses.md). A site in a mesh of under 32 doors has three heralds, and replaces lost ones within an hour.

**How it showed.** Eighteen routers ran in virtual time, on five seeds. A site's three heralds were killed, and one reader then opened connections for 22 s. The first answer came after 6.4 to 6.9 s.

| A new connection every | Median | Slowest | Unanswered after 60 s | With the try below: median; slowest |
| --- | --- | --- | --- | --- |
| 3 s | 2.5 to 2.7 s | 8 to 10 s | None | 2.5 s; 8 to 9 s |
| 450 ms | 2.5 to 2.6 s | 18 s | None | 0.3 s; 16 to 17 s |
| 150 ms | 3 to 12 s | 45 to 56 s | 39 to 65 of 147 | 0.3 s; 18 s, and none unanswered |

**Cause.** Only [a stream's seventh hello](lost-heralds-cost-13s.md) goes to the fallback heralds, and each stream finds that out anew. The six before take longer than a place in the link's window of hellos lasts, so that window stays small.

**Tried and not taken.** The window remembered that the last answer had come by a fallback herald, and sent new streams there first. That took eight lines.
But a site can make its heralds fail, and would then see which visits come from a router that is already reading it. No study has measured that, and visits are meant to be unlinked.

**Fix.** An entry that has a route to none of a call's heralds says so, and that stream's second and fourth hellos go to the fallback heralds. No stream learns from another, so visits stay unlinked.
A prototype with a new notice left none of 150 pages unanswered on five seeds, where 51 to 61 had been, and the slowest took 7.5 s. A reader of 0.7.0 would have taken that notice for "long away". So the word is an empty record, at which such a reader closes a flow that was closing anyway.

**Cost.** An entry that lies can send two of a stream's first four hellos to the fallback heralds, and the others still take detours. Behind an entry of 0.7.0 the bug remains.

**Test.** `node.TestABusyReaderGetsItsPagesInTimeThoughAllHeraldsAreLost`, for a public and an unlisted site.
