# erasure-outruns-a-slow-scan

State: fixed. Rank 1. Harm: exposure.

On a slow share, an erasure right after a deletion exited with 0 and left the text.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** The first router gave its scan 10 s, dropped its error, and made the order from an edition that lacked the change.

**Fix.** The router itself completes the order, from one edition, after a finished scan. If none finishes in two minutes, it orders what it knows of, and the command fails and says why. See [Erasures by receipt](../erasures-by-receipt.md).

**Cost.** The command waits for the hashing of any file in the site. It fails while a large file is being written without rest.

**Tried and failed.** To order nothing after an unfinished scan was weighed. One growing recording would then stop every erasure.

**Test.** `holders.TestAnOrderWaitsForAFinishedScan` and `history.TestAnOrderBookStaysWithinOneMessageAndTellsWhatItDrops`.
