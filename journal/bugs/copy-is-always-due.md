# copy-is-always-due

State: fixed. Rank 2. Harm: availability.

While a second router copied a large file over a slow line, a reader's download beside it got an eighth of that line. No release had this.

**Found by.** A search of fresh seeds, twenty minutes after [the order by due times](../due-downloads.md) came in. `e2e.TestADownloadStartsWhileAFollowerCopies` failed on 24 seeds of 32, against none of 16 before. In 3 of those, 100 KiB did not come in 30 s.

**Cause.** A flow is due by its first byte and its size. A copy is a run of pieces on one flow, so it was older than every download, and overdue on a slow line. It thus went before the pieces that the second router fetched for its reader.

**Fix.** A flow whose announced size grows after its first 80 KiB is a run. While one sends, its link keeps the order of sizes and its router's links take turns, as they did before. The test then passed on 32 seeds of 32.

**Cost.** Downloads gain nothing from their due times beside a copy, or beside a connection that has gone on to a longer answer. That was not measured at full size.

**What failed.** Leaving longer transfers the turns that a long one yields changed nothing (13 failures in 20), and nor did letting links take turns beside them (6 in 12): the reader's pieces were the shorter ones. Announcing a copy's later pieces as bulk left 7 in 24, all early in the copy.

**Since then.** The order by due times [has been removed](../due-downloads.md#why-it-was-removed), and this fix and its own test with it.

**Test.** `e2e.TestADownloadStartsWhileAFollowerCopies` and `flow.TestAShortDownloadPassesLongOnesOfAnyAge`.
