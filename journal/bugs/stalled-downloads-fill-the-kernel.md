# stalled-downloads-fill-the-kernel

State: open. Rank 3. Harm: crash or hang.

Each stalled download from a published program can leave about 1.5 MiB in the kernel's buffers, which the router does not count. A flood can also take a holder itself to over 200 MiB.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** About 540 stalled downloads left 0.7 GiB in a program's send buffers.

**Cause.** Linux sizes the program's buffer, and the router can only influence that from its own end. Why a flooded holder has 212 MiB is not known.

**Tried and failed.** [Another segment size](slow-steady-download-from-a-web-server.md) took a buffer from 2.7 to 1.5 MB. No size and receive buffer that were tried took it below 1 MB. The router's own memory was not measured again.

**Test.** `program.TestStalledDownloadsLeaveLittleInTheKernel` is expected to fail, on kernels with the usual settings.
