# old-disk-unnoticed-while-hashing

State: fixed. Rank 1. Harm: lost data.

A router on an old disk set its mirrors and followers back if its folder took over two seconds to hash.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** With an 8 GiB film in the folder, `mirror --delete` went back to an old page, removed a later file and said "up to date".

**Cause.** Each list that still lacked hashes took a new number, so the count had passed the lost numbers before anybody presented one.

**Fix.** Numbers carry a mark of the run that took them, so a lost one is recognised however far the count has gone ([the design](../lost-folders.md)). After a start, a list that only lacks hashes takes no number.

**Cost.** Numbers are 2<sup>24</sup> apart, which release 0.3.1 reads without a change.

**Test.** `holders.TestAnOldDiskSetsNoMirrorBackHoweverManyChangesItHasStamped` and `holders.TestAnOldDiskIsNoticedHoweverFarItHasCountedSince` each fail without their half of the fix. The finder's script passed three times with its trigger and once without.
