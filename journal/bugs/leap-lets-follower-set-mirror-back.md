# leap-lets-follower-set-mirror-back

State: fixed. Rank 1. Harm: lost data.

A first holder came back on an old disk with one new file. Its follower copied that and served alone. A reader's `wick mirror --delete` then went back nine versions, moved eight files to its bin, and said "up to date". No release had this.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** [The leap](old-disk-gives-too-low-a-floor.md) gives such files a number above all lost ones. A follower refused only mirrors with a higher number than its own, where a first holder also refuses those whose number its files have not come from.

**Fix.** A follower now asks that too, of the origin that it keeps with its files.

**Elsewhere.** Followers already asked it of each other.

**Cost.** Such a mirror is told that it is newer than the site, until the member has run `wick confirm` and the follower has heard of it, or it is given `--older`. So is [one that is not newer](follower-calls-stale-mirror-newer.md), if its number was lost.

**Test.** `holders.TestAFollowerOfAnOldDiskSetsNoMirrorBack` fails without the fix.
