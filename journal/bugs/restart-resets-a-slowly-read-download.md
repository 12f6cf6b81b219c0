# restart-resets-a-slowly-read-download

State: fixed. Rank 3. Harm: availability.

If one of a site's two routers crashes and comes back while a slow program is still reading the end of a download, the connection is reset. A program that then drops what it has buffered, as Python's asyncio does, loses that end.

**Found by.** An independent record of followers under load, by a model.

**How it showed.** Twelve readers took 1 MiB at 80 kB/s by SOCKS, with keep-alive. The first holder was killed after 1.5 s and started 6 s later. 16 of 48 downloads failed, with 0.92 to 1.0 MB and no wrong byte. If the holder stayed off, all 24 finished.

**Cause.** The daemon calls `Stream.Answered` once the relay has read the whole answer, which may be seconds before the program has. The stream then counts as idle, so on the restarted holder's Gone, `Stream.lose` asks no stand-in and resets it. The relay passes the reset on behind the bytes. [quick-restart-two-holders](quick-restart-two-holders.md) mended only answers that are still on their way.

The router dropped no bytes. In three more runs, 10 of 36 downloads failed, and each time all that was missing lay in asyncio's own buffer, which it does not hand out after a reset.

**Fix.** If a holder has stopped or restarted, and every request has arrived and had its whole answer, the connection ends in good order.

**Test.** `e2e.TestARestartSendsNoResetBehindAWholeAnswer`.
