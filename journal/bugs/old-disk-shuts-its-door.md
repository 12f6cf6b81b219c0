# old-disk-shuts-its-door

State: not shown. Rank 3. Harm: availability.

On an old disk, a router relays for no stranger while any of its friends is gone, until that friend is removed.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of old disks' doors](../doors-of-old-disks.md) but on no list of bugs.

**Why no test shows it.** It was noted for 0.7.0, and nobody has tried it since the changes to second routers and old disks.
