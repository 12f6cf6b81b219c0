# full-disk-empties-the-bin

State: fixed. Rank 2. Harm: lost data.

A second router or mirror that ran short of room erased replaced and deleted files before their 30 days were over.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** The bin gave way to the site's present files, although those are on the first router too, and the bin may have a last copy.

**Fix.** A follower's bin gives way only with those versions that had ended when the first holder's member last ran `wick confirm`. Until then it leaves new files out, and the first holder's status says why. A mirror's bin gives way only under `--delete`. Otherwise the command fails and names the bin. [Brief versions](busy-file-loses-versions.md) are the exception. [The options](../consent-to-erase.md) are weighed apart.

**Cost.** A full second router stays out of step until somebody acts, and new files are on one disk meanwhile. A site that fits a mirror's disk only once needs `--delete`. A fault script that replaces a film of 20 MB on a disk of 30 MB now needs a `wick confirm`.

**Tried and failed.** At first a mirror's bin never gave way, which broke scripts that had asked for deletions: 6 of 6 updates failed on a share of 32 MiB. The count of lost files was first taken in each pass, and was lost whenever the next pass could not open the full disk.

**Test.** `mirror.TestABinKeepsAReplacedFileOnAFullDiskUntilALaterConfirmation`, `TestAFullFollowerTakesChangesAndRecoversOnceTheSiteFits` and `TestAMirrorsBinGivesWayOnlyWithDeletionsAndToWhatFits`.
