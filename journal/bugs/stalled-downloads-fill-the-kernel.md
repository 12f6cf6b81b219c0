# stalled-downloads-fill-the-kernel

State: open. Rank 3. Harm: crash or hang.

Each download from a published program can leave about 1.5 MiB in the kernel's buffers. The router limits only those whose readers have taken nothing for a minute, so a crowd on a slow line can leave hundreds of MiB there. A flood once also took a holder itself to over 200 MiB.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** About 540 stalled downloads left 0.7 GiB in a program's send buffers.

**Cause.** Linux sizes the program's buffer, and the router can only influence that from its own end.

**Fix.** In part. The router counts the downloads that take less than 128 KiB in 30 s, and whose readers leave unread what has reached them. Beyond 85 of them, which is 128 MiB, it resets the one that has stalled longest.

**Tried and failed.** [Another segment size](slow-steady-download-from-a-web-server.md) took a buffer from 2.7 to 1.5 MB. [Eight further settings](../holders-web-side.md#stalled-downloads) left at least 508 KiB. The first count also took in downloads that waited for a full link. On a line of 2 Mbit/s it reset 32 of 120 whose readers took all that came, where 0.4.0 reset none. Each was one run on real routers.

**Measured.** In one run on two real routers, 475 stalled downloads left 453 MiB in the program's buffers. After a minute 85 were left, with 80 MiB. The holder itself peaked at 82 MiB.
An earlier flood had taken a holder to 212 MiB. This one did not reproduce that, and its cause is still not known.

**Cost.** Of more than 85 paused downloads, the oldest are reset. Downloads that move, that wait for a full link, that have stalled for under a minute, or whose visitors are out of touch keep their buffers.

**Test.** `program.TestStalledDownloadsLeaveLittleInTheKernel` is expected to fail, on kernels with the usual settings. `program.TestOnlySoManyDownloadsStayStalled` and `e2e.TestOnlyDownloadsThatNobodyReadsMakeRoom` count the downloads that stay open.
