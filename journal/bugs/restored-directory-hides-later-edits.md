# restored-directory-hides-later-edits

State: fixed. Rank 3. Harm: wrong answer.

If you put back only the first router's directory, and change the folder before it has met the second router, wick takes your folder for an old one. Readers get the second router's files, which you may have changed or deleted, until you run `wick confirm`, as `wick status` asks. This was new in 0.4.0.

**Found by.** An independent record of followers under load, by a model.

**How it showed.** On real routers, 10 of 10 requests got an old or a deleted file, in 3 runs of 3. In three runs under load, all 199 old readings came in this state.

**Cause.** The directory does not know the follower's list, and the folder differs from that. An old folder that has been edited looks just the same, and to follow it would [destroy the later files](old-disk-after-an-edit.md), as 0.3.1 did. That fix stays, since it keeps the bytes.

**Tried and failed.** Nothing was built. Times of change cannot tell the two apart, since a restore can keep or renew them. Nor can the folder's inode, which a snapshot or a restore in place keeps. Only the member knows, so wick keeps the follower's files and asks. To have no holder serve meanwhile would take the site down after every real old disk, whose follower has the right files.

**Fix.** It went with [the new exchange](../holders-that-meet.md). Holders merge path by path. The edit is a content that no entry has left behind, so it wins for its path, and the follower's other changes stay. An act that leaves a path just as the old directory last saw it is still not seen until `wick confirm`, since a real old disk looks the same.

**Test.** `holders.TestAnEditBesideARestoredDirectoryReachesReaders`.
