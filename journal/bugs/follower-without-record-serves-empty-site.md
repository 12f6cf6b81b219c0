# follower-without-record-serves-empty-site

State: fixed. Rank 1. Harm: wrong answer.

A follower whose record of its copy was lost or damaged told readers that no file existed, and `wick mirror --delete` then emptied their copies.

**Found by.** An independent test of followers, by a model.

**Cause.** A copy counted as whole if its hidden folder was there, and as intact if each recorded file was. Both hold for an empty record.

**Fix.** A copy with no record of this site is not served, and `status` says why. One whose record lacks a file that is listed and on the disk is not passed on, and says that the file is not available just now. Both mend themselves once another holder answers.

**Cost.** The files may all be sound, and the site is down all the same until then.

**Test.** `holders.TestAFollowerThatHasLostItsRecordDeniesNoFile`, and the finder's script, which passed once with its trigger and once without.
