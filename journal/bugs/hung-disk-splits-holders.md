# hung-disk-splits-holders

State: fixed. Rank 1. Harm: wrong answer.

While the disk with a first holder's router directory hung, readers got old pages and deleted files from its follower, although the folder's own disk was sound.

**Found by.** An independent test of hung disks, by a model.

**Cause.** Each list waited for two writes to that directory, the folder's stock and its edition. The folder then counted as stalled, and no follower was answered.

**Fix.** Both go through `disk.Saver`, which waits for one second, and then not at all until the disk has answered. It writes the latest state once it can. `status` names the file after 5 s.

**Elsewhere.** A follower waited for its own `editions.json` in the same way: [hung-follower-keeps-standing-in](hung-follower-keeps-standing-in.md) and [hung-follower-never-steps-in](hung-follower-never-steps-in.md).
A kill may now lose a number that was given out, which [its mark](full-disk-passes-for-old-disk.md) makes harmless.

**Test.** `holders.TestEditionsWaitForNoDiskThatHangs`. The finder's script passed with the disk frozen (22 of 22 pages were new, where none had been) and without.
