# download-waits-behind-copy

State: fixed. Rank 2. Harm: availability.

A reader's large download could crawl for minutes while the site's second router copied a large file over the same slow line.

**Found by.** [Repeated runs of a test](../unsteady-tests.md), in which a download waited for 100 s or more in 10 of 32.

**Cause.** Links send shorter transfers first. A copy is a run of pieces on four connections, and each piece went before any longer download, which got one frame in 32.

**Fix.** A transfer of over 2,560 KiB leaves every second frame to longer ones. A follower copies large files on one connection, and opens the others only once a MiB has come within 2 s.

**Cost.** Beside a longer download on a full link, one of over 2,560 KiB takes up to twice as long. On a fast line, a copy has its further connections one piece later. That was not timed.

**Tried and failed.** With every fourth frame, 12 of 20 runs failed, with 90 to 215 kB. To announce the four connections as endless for half of the time failed 8 of 16 runs by itself, and 16 of 30 with every second frame.

**Test.** `e2e.TestADownloadStartsWhileAFollowerCopies` wanted 400 KiB in 30 s on a line of 1 Mbit/s. It failed 14 of 25 runs before, with 17 to 111 kB, 6 of 37 with the shared frames alone, and none of 70 with both changes. `flow.TestLongTransfersShareALink` has the frames.
That limit was later missed in 5 of 621 runs. In those that were traced the line was full and evenly shared, but the random routes crossed it three times. The test now bounds what the copy gains meanwhile, and keeps the 30 s for routes that cross the line once.
