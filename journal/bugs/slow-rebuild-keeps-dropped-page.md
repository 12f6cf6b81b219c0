# slow-rebuild-keeps-dropped-page

State: open. Rank 2. Harm: wrong answer.

If a published folder is missing for 10 seconds and comes back with fewer files and no new name, wick takes that for a restore. A second router then serves the pages that you have dropped, and keeps back those that you have edited, until you run `wick confirm` as `wick status` asks.

**Found by.** The developer of [a related fix](rebuild-while-off-keeps-old-site.md), a model.

**How it showed.** In the test below, the follower still gives the dropped page a minute after the rebuild.

**Cause.** A rebuild that only drops pages leaves the very same files as a restore that has paused, so nothing on the disk tells them apart.

**Tried and failed.** Taking such a folder as it is [empties the follower in the middle of a restore](restore-onto-new-share-empties-follower.md). Keeping the missing files back is built for a folder that the router has not seen away. Here it would stop the follower from serving, and from giving mirrors a list, for the length of every restore, and a member may be restoring with just such a mirror.

**Elsewhere.** `wick allow --undo` reaches the follower all the same.

**Test.** `holders.TestAPageThatASlowRebuildDropsIsNotServed`, which is expected to fail.
