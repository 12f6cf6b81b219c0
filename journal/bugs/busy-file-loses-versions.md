# busy-file-loses-versions

State: open. Rank 3. Harm: lost data.

If a file changes several times a day and a copy's disk is nearly full, the copy erases versions between the first and the last of them.

**Found by.** The fix of [full-disk-empties-the-bin](full-disk-empties-the-bin.md), of which it is the rest.

**Cause.** A disk cannot hold every version of a file that keeps changing.

**Fix.** Only in part. Such a file used to lose its oldest versions first, and so the one that had stood for long. Now a version goes only if it followed another within a day, and is not the latest in the bin.

**Tried and failed.** A copy was made to stop instead, as it does for other files. The test below then saw no erasure, but the copy never got the last two of its seven versions. The first holder overwrites each, so as many are lost, and the present one is among them. Five of the package's other 117 tests failed, as when four other files were not copied. It was undone.

**Test.** `mirror.TestEveryVersionOfABusyFileIsKept`, which is expected to fail.
