# mirror-misses-overwritten-file

State: fixed. Rank 3. Harm: availability.

A mirror never got a file above 256 KiB that the site kept overwriting in place faster than it could be copied.

**Found by.** The project's own list of known limits.

**How it showed.** A file of 4 MiB was overwritten twice a second, on real routers that shared 40 Mbit/s. With release 0.3.1 the mirror had nothing after 90 s. Without the overwriting it took 6 s.

**Cause.** Only other holders were served from a snapshot, so that readers could not fill the owner's disk.

**Fix.** A mirror gets a snapshot too, of a file that has changed within a minute. All such snapshots share a quarter of the free room.

**Elsewhere.** The mirror still fails, and says so, if there is no such room, or if the holder runs an earlier release. A file that changes during every reading on its own disk has no whole version that anybody could take.

**Cost.** Readers can cause writes to the router's disk, but only while a published file keeps changing.

**Test.** `folder.TestAMirrorGetsOneVersionOfAFileThatIsOverwritten`, which fails when only holders get snapshots. In one run on real routers, one whole version came in 17 s.
