# full-disk-passes-for-old-disk

State: fixed. Rank 1. Harm: wrong answer.

A first holder that was restarted after its disk had been full took its own folder for an old one. Readers got the follower's older files, and mirrors were refused.

**Found by.** An independent test of full disks, by a model.

**Cause.** It gave out numbers that it had failed to store. After the restart they looked like those of a time whose disk was lost.

**Fix.** A number that cannot be stored is taken again, with a mark that derives from the last stored one. The next run recognises such numbers. It still counts as set back if its files are just those of that stored number.

**Tried and failed.** These were weighed and not built. Owning a whole run's numbers would hide a snapshot that was taken during the run. Giving no list while the disk is full would stop the copies just when they matter.

**Cost.** An old disk goes unnoticed if nothing could be stored since its copy was made, and its folder is changed before any follower or mirror has asked. The bin then keeps the files.

**Test.** `holders.TestAFullDiskIsNotTakenForAnOldOne` and `holders.TestAnOldDiskIsNoticedThoughTheLostOneWasFull`. The finder's script passed once with the full disk and once without.
