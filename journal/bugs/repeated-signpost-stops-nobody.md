# repeated-signpost-stops-nobody

State: fixed. Rank 2. Harm: wrong answer.

If the first router crashed just before it posted a signpost, and could not reach a second router afterwards, it could publish an edit while that one served the version before.

**Found by.** [The model of second routers](../replica-model.md), in 1 of 4,000 stories that were aimed at stalls and crashes. It was not run with real routers. Release 0.6.0 makes signposts in the same way.

**Cause.** A signpost depended only on the last one and on the files. After the crash the first holder made the very same record again, and took it for one that [no follower had merged](handed-signpost-stops-nobody.md).

**Fix.** The high 40 bits of a signpost's version count, and the low 24 are drawn. Two are then the same once in 17 million times.

**Not built.** To keep the note of who has merged it would miss a signpost that never reached the disk. Random steps would let an old disk's one signpost beat several of the lost time. Bits from the run's name would show restarts to the mesh.

**Elsewhere.** A follower's notices are meant to repeat, and each stands for one signpost.

**Test.** `replica.TestASignpostAfterACrashStopsAFollowerThatHasMergedTheUnpostedOne`.
