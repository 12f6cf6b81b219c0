# stalled-downloads-fill-the-kernel

State: fixed. Rank 3. Harm: crash or hang.

Each stalled download from a published program could leave about 1.5 MiB in the kernel's buffers, which the router did not count.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** About 540 stalled downloads left 0.7 GiB in a program's send buffers.

**Cause.** Linux sizes the program's buffer, and the router can only influence that from its own end.

**Fix.** The router counts the downloads that take less than 128 KiB in 30 s. Beyond 85 of them, which is 128 MiB, it resets the one that has stalled longest.

**Tried and failed.** [Another segment size](slow-steady-download-from-a-web-server.md) took a buffer from 2.7 to 1.5 MB. [Eight further settings](../holders-web-side.md#stalled-downloads) left at least 508 KiB.

**Measured.** In one run on two real routers, 475 stalled downloads left 453 MiB in the program's buffers. After a minute 85 were left, with 80 MiB. The holder itself peaked at 82 MiB.
An earlier flood had taken a holder to 212 MiB. This one did not reproduce that, and its cause is still not known.

**Cost.** Of more than 85 paused downloads, the oldest are reset. Downloads that move, that have stalled for under a minute, or whose visitors are out of touch keep their buffers.

**Test.** `program.TestStalledDownloadsLeaveLittleInTheKernel` counts the downloads that stay open.
