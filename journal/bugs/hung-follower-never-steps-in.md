# hung-follower-never-steps-in

State: fixed. Rank 2. Harm: availability.

A follower whose router directory was on a disk that hung did not serve its copy when the first holder was lost.

**Found by.** An independent test of hung disks, by a model.

**Cause.** The loop that looks for other holders was waiting for `editions.json` to be written.

**Fix.** As for [the first holder](hung-disk-splits-holders.md).

**Test.** `holders.TestEditionsWaitForNoDiskThatHangs`. The finder's script got 6 of 6 pages with the disk frozen, where it had got none, and passed without.
