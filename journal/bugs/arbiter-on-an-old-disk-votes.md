# arbiter-on-an-old-disk-votes

State: open. Rank 3. Harm: wrong answer.

A second router that is alone serves a version older than readers have had, if every router that heard of the edit is off or has had its disk put back.

**Found by.** A test of [arbiters](../arbiters-tested.md), by a model that had not written them.

**How it showed.** Three real routers were friends. While the second router was off, an edit was published and read. The first router then went off, and the third came back on a disk from before the edit. The second router returned and served the earlier page, with release 0.6.0 too. With the third's own disk it did not.

**Cause.** An arbiter counts by its route alone. One whose disk was put back has the same door, and no longer has the signpost. Any running router that still has it passes it on.

**Tried and failed.** Nothing was built. To keep the door shut until all friends are heard proves nothing, since they may have lacked the signpost too, and one that has left would shut it for good.
A router that notices an old disk could draw a new door, which no list has. Every site that uses it as a guard would then draw another, and what that shows was not measured. A snapshot that nobody notices would remain.

**Test.** `e2e.TestAnArbiterOnAnOldDiskLetsNoFollowerServe`, which is expected to fail.
