# restored-directory-hides-later-edits

State: open. Rank 3. Harm: wrong answer.

If you put back only the first router's directory, and change the folder before it has met the second router, wick takes your folder for an old one. Readers get the second router's files, which you may have changed or deleted, until you run `wick confirm`, as `wick status` asks.

**Found by.** An independent record of followers under load, by a model.

**Cause.** The directory does not know the follower's list, and the folder differs from that. An old folder that has been edited looks just the same, and to follow it would [destroy the later files](old-disk-after-an-edit.md).

**Tried and failed.** Nothing was built. Times of change cannot tell the two apart, since a restore can keep or renew them. Only the member knows, so wick keeps the follower's files and asks. To have no holder serve meanwhile would take the site down after every real old disk, whose follower has the right files.

**Test.** `holders.TestAnEditBesideARestoredDirectoryReachesReaders`, which is expected to fail.
