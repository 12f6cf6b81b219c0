# publish-gives-away-a-followed-site

State: fixed. Rank 3. Harm: exposure.

A member who published a folder that held their copy of a friend's unlisted site gave that site's files to their own readers.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After `holder join` into `Public/ada` and `publish Public --public`, a member with no link got the friend's files, in 2 runs of 2.

**Cause.** `holder join` refused a folder inside a published one, but nothing refused the other order.

**Fix.** `publish` and `serve` refuse a folder that has a follower's copy inside it.

**Elsewhere.** Naming the copy itself, or a part of it, is still allowed, since that is no slip. A folder that was published so by an earlier release stays published, and the changelog says to look.

**Cost.** None.

**Test.** The script `holders` of `cmd/wick`, which fails with the fix taken out. The tester's script passed once, and once with its control.
