# arbiter-on-an-old-disk-votes

State: fixed. Rank 3. Harm: wrong answer.

A second router that is alone served a version older than readers have had, if every router that heard of the edit was off or had had its disk put back.

**Found by.** A test of [arbiters](../arbiters-tested.md), by a model that had not written them.

**How it showed.** Three real routers were friends. While the second router was off, an edit was published and read. The first router then went off, and the third came back on a disk from before the edit. The second router returned and served the earlier page, with release 0.6.0 too. With the third's own disk it did not.

**Cause.** An arbiter counts by its route alone. One whose disk was put back has the same door, and no longer has the signpost. Any running router that still has it passes it on.
A router that has lost only `claims.db` does the same.

**Tried and failed.** A router that noticed an old disk was made to [draw a new door](../doors-of-old-disks.md), which no list has. That mended the test below. It was not kept, since the new door showed every member which door a site's first router had, in 5 of 5 runs.

**Fix.** A router that notices the loss [keeps its door shut](../doors-of-old-disks.md#the-design-that-was-kept) until it has had the records of every friend. Friends that have lost theirs too must first hear their own.

**What is left.** A snapshot that no running friend can tell from a restart gives the same packets as one, and belongs to [the limit on lone followers](follower-alone-serves-old-files.md). So does a record whose only other holder the member removes as a friend.

**Test.** `e2e.TestAnArbiterOnAnOldDiskLetsNoFollowerServe` and `directory.TestRoutersThatHaveLostRecordsLackThemUntilEveryFriendIsHeard`.
