# hung-follower-keeps-standing-in

State: fixed. Rank 1. Harm: wrong answer.

A follower whose router directory was on a disk that hung went on serving old files after the first holder had returned.

**Found by.** An independent test of hung disks, by a model.

**Cause.** It waited for `editions.json` to be written before it took note of the first holder's answer.

**Fix.** As for [the first holder](hung-disk-splits-holders.md).

**Test.** `holders.TestEditionsWaitForNoDiskThatHangs`, and the finder's script, which passed once with its trigger and once without.
