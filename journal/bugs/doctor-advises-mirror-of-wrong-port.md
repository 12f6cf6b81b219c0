# doctor-advises-mirror-of-wrong-port

State: fixed. Rank 3. Harm: wrong answer.

For an old folder on port 8000, `wick doctor` advised a mirror with the block's plain link. That filled the folder with the files of port 80, and said "up to date". No release had this advice.

**Found by.** An independent test of old disks and the advice of `wick doctor`, by a model.

**Cause.** The advice named no port or address, and the mirror knew the published folder by its path alone.

**Fix.** The advice has both, and points to the follower's copy for one file or a folder that readers may not list. `wick mirror` refuses to copy one port of a block into a folder that the block publishes only on others.

**Cost.** A member who wants that mixture must copy through a third folder.

**Test.** `doctor.TestTheAdvisedMirrorLeadsToTheFoldersOwnPort` and `cli.TestAPublishedFolderIsMendedOnlyFromItsOwnPort`.
