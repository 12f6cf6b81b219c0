# retirement-changes-tags

State: fixed. Rank 2. Harm: availability.

A download that had outlasted the retirement of one follower was reset when its holder died, although another follower had the same file.

**Found by.** An independent test of followers, by a model.

**How it showed.** The download was reset 25 s after the first holder was killed. Without the retirement, the follower finished it in 3 s.

**Cause.** The key of the entity tags derived from the serving key, which a retirement replaces. So the follower's answer had another `ETag`, and different answers are never joined.

**Fix.** `wick holder remove` keeps the key as `tag_key` in the block's links, which followers and backups get. So does [unlisting again](unlisting-again-changes-tags.md). Any other new claim drops it, as that shuts every follower off. The retired holder knows the key, which only lets it work out the tag of content that it has.

**Tried and failed.** A key that derives from the links' notice key needs nothing stored. It was not built, since every tag would change at the upgrade, and no holder of 0.3.1 could finish a download beside a newer one.

**Cost.** After a retirement, a backup of the block is of version 4, which 0.3.1 refuses. A follower that takes the retirement with 0.3.1 gives other tags than the rest, so it cannot finish their downloads until it is upgraded and the links next change.

**Test.** `e2e.TestRetiringAHolderKeepsAnotherFollowersConnections` compares the tags before and after, and fails without the fix.
