# mending-a-second-disk-freezes-site

State: open. Rank 3. Harm: availability.

`wick mirror` cannot write to a disk that is mounted inside its folder, and fails with "invalid cross-device link". If you ran it to mend a published folder, copy those files by hand and run `wick confirm`, since followers and mirrors wait until then.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**Cause.** Each file is fetched into `.wick-mirror` at the top and then renamed, which cannot cross to another disk. The failed mending then [holds the followers](mending-ends-before-older-files-are-replaced.md). That part is new, and stays, since the bug that it mends lost files.

**Fix, in part.** `status` no longer advises a mirror for such a disk. The finder's script waits for that advice, so it now stops in its set-up.

**Tried and failed.** Nothing was built for the rest. Each disk would need its own place for parts and its own bin, or a replaced file could not be set aside in one step.

**Test.** `mirror.TestAMirrorFillsADiskThatIsMountedInItsFolder`, which is expected to fail. `daemon.TestNoMirrorIsAdvisedForADiskWithinAFolder` has the advice.
