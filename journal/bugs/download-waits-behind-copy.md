# download-waits-behind-copy

State: open. Rank 2. Harm: availability.

A reader's large download can crawl for minutes while the site's second router copies a large file over the same slow line.

**Found by.** [Repeated runs of a test](../unsteady-tests.md), in which a download waited for 100 s or more in 10 of 32.

**Cause.** Links send shorter transfers first. A copy is a run of pieces of 4 MiB, so each piece goes before any longer download, which gets one frame in 32.

**Fix.** None yet. A copy could be announced at its whole size, or behind all downloads. That was not tried, since readers could then keep a second router out of date, which is worse. The two need shares of the line.

**Test.** `e2e.TestADownloadStartsWhileAFollowerCopies` showed it in 14 of 25 runs, with 17 to 111 kB in 30 s on a line of 1 Mbit/s. It is expected to fail.
