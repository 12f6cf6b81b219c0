# mirror-complete-behind-symlink

State: fixed. Rank 1. Harm: wrong answer.

If a folder in a copy had been replaced by a symbolic link, `wick mirror` left an empty folder there and said that the copy was up to date.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** A folder of twenty files was moved, and a link was left in its place. After the next run none of them was in the site's folder.

**Cause.** Files were found through the link, which the same pass then set aside.

**Fix.** Nothing counts as being in the copy unless each folder on the way to it is a real one.

**Elsewhere.** Removing a dropped file and a follower's check of its own copy went through links too, and no longer do.

**Test.** `mirror.TestALinkInTheCopyStandsForNoFolder`, which fails when links are followed. The finder's script passed in two runs with its trigger and in one without.
