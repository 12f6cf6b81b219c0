# mirror-writes-through-short-names

State: fixed. Rank 1. Harm: lost data.

On a disk with DOS short names, a site's folder `GIT~1` was written into the copy's own `.git`.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** On NTFS, a mirror replaced `.git/config` with the site's text and exited 0.

**Cause.** Whatever answered to a name was taken for the site's file or folder.

**Fix.** Each step of a name must be one that its folder lists, apart from case and accents. Any other is refused, and the command names it and fails.

**Elsewhere.** The test also covers a hidden file and `.wick-mirror` itself. Followers share the code. FAT and Windows were not run.

**Cost.** A pass reads the names in each folder of the copy.

**Test.** `mirror.TestAShortNameLeadsASiteToNoHiddenFile` on a real NTFS disk, which fails when the listed name is not asked for. The finder's script passed in two runs with its trigger and in one without.
