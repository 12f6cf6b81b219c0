# unlisting-again-changes-tags

State: fixed. Rank 2. Harm: availability.

A download that had outlasted `wick claim --unlisted` was reset when its holder died, although a follower had the same file.

**Found by.** An independent test of the fixes to backups and commands, by a model.

**How it showed.** The file's `ETag` changed, and the download was reset 24 s after the first holder was killed.

**Cause.** [A retirement](retirement-changes-tags.md) keeps the key of the tags. Unlisting again is the only other claim that keeps the followers, and it did not.

**Fix.** It keeps the key too, if a follower has joined.

**Cost.** As for a retirement, a backup of that block is then of version 4, and a follower that still runs 0.3.1 gives other tags. It shows as behind although it copies every file, as an independent test saw, so it is to be upgraded first.

**Test.** `e2e.TestUnlistingAgainKeepsTheTagsAndTheFollower`, which fails without the fix.
