# mending-a-second-disk-freezes-site

State: fixed. Rank 3. Harm: availability.

`wick mirror` could not write to a disk that was mounted inside its folder, and failed with "invalid cross-device link". A mending that failed so kept followers and mirrors waiting.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**Cause.** Each file is fetched into `.wick-mirror` at the top and then renamed, which cannot cross to another disk. The failed mending then [holds the followers](mending-ends-before-older-files-are-replaced.md). That part is new, and stays, since the bug that it mends lost files.

**Fix.** Each mount point or btrfs subvolume in a copy has its own unfinished files, bin and folder of changed files, and its room is reckoned by itself. That holds for followers, mirrors, mendings and restores, which share the code. A mending that fails now holds nobody up.

**Test.** `mirror.TestAMirrorFillsADiskThatIsMountedInItsFolder`. Subvolumes were not tried.
