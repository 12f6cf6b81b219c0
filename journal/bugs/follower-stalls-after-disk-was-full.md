# follower-stalls-after-disk-was-full

State: fixed. Rank 2. Harm: availability.

After its disk had been full for a moment, a follower did not try the failed file again for ten minutes.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** Another program filled the disk for 12 s while a page changed. The page was still old 90 s later.

**Cause.** Any fault of the copy's own disk used up all of a file's tries.

**Fix.** Lack of room uses up none. After any other local fault the wait starts at 3 s, and doubles up to ten minutes.

**Test.** `mirror.TestAFollowerGoesOnOnceAnotherProgramFreesTheDisk`, which fails when the long wait is put back. In two runs of the finder's script the page came after 1 s and 6 s, and one run without the trigger passed.
