# fuzzing-takes-a-slow-disk-for-a-hang

State: fixed. Rank 3. Harm: checks.

On a crowded machine, CI's fuzzing of a mirror ended with "fuzzing process hung or terminated unexpectedly".

**Found by.** A run of `.ci/run` beside other builds and tests. It failed on the second of the seeds of `FuzzReplies`.

**Cause.** This is inferred, since Go discards what a fuzzing process prints. Go ends one whose input lasts 10 seconds. That seed syncs a file, and the step runs beside CI's builds. With each `fsync` delayed by 11 seconds under `strace`, the target fails with the same words and exit status. Without that, the seed passed 1,000 times, in at most 0.01 s each, so nothing points to a hang or a panic in the mirror.

**Fix.** The step keeps all targets' temporary files in memory, where a sync waits for nothing. No target cuts the power, so none needs a disk. The limit of 10 seconds stays, and the ordinary tests still play the seeds on a disk.

**Cost.** New inputs meet only a file system in memory, so the step would miss a fault that only a disk's file system shows. The step needs `/dev/shm`.

**Test.** `mirror.FuzzReplies`, in `.ci/run fuzz`.
