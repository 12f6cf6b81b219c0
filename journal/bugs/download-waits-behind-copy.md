# download-waits-behind-copy

State: open. Rank 3. Harm: availability.

A reader's large download can get as little as a twentieth of the line while the site's second router copies a large file over the same slow line.

**Found by.** [Repeated runs of a test](../unsteady-tests.md), in which a download waited for 100 s or more in 10 of 32.

**Cause.** Links send shorter transfers first. A copy is a run of pieces of 4 MiB, so each piece goes before any longer download, which got one frame in 32.

**Fix.** In part. A transfer of over 2,560 KiB now leaves every second frame to longer ones. Why some downloads still get much less than half is not traced.

**Tried and failed.** With every fourth frame, 12 of 20 runs failed, with 90 to 215 kB.

**Cost.** Beside a longer download on a full link, one of over 2,560 KiB takes up to twice as long.

**Test.** `e2e.TestADownloadStartsWhileAFollowerCopies` wants 400 KiB in 30 s on a line of 1 Mbit/s, and is expected to fail now and then. It did in 14 of 25 runs before, with 17 to 111 kB, and in 6 of 37 after, with 142 to 387 kB. `flow.TestLongTransfersShareALink` shows the part that is fixed.
