# busy-file-loses-versions

State: open. Rank 3. Harm: lost data.

If a file changes several times a day and a copy's disk is nearly full, the copy erases versions between the first and the last of them.

**Found by.** The fix of [full-disk-empties-the-bin](full-disk-empties-the-bin.md), of which it is the rest.

**Cause.** A disk cannot hold every version of a file that keeps changing.

**Fix.** Only in part. Such a file used to lose its oldest versions first, and so the one that had stood for long. Now a version goes only if it followed another within a day, and is not the latest in the bin.

**Tried and failed.** A copy could stop instead, as it does for other files. But the first holder overwrites each version, so those made while the copy stands still are lost just the same, and the whole site would be out of step besides. That was not built.

**Test.** `mirror.TestEveryVersionOfABusyFileIsKept`, which is expected to fail.
