# wrong-clock-locks-out-without-witnesses

State: open. Rank 2. Harm: availability.

A router that starts while most of the mesh is out of reach cannot check its clock. If a reader's date is then behind that of an unlisted site's router, the site does not answer. A clock that is two hours wrong does that for two hours a day.

**Found by.** An independent test of day keys and witnesses, by a model.

**Cause.** The reader seals its link to a key that the holder has erased. The holder says so only for today's key, or a revoked reader could always learn that it is up.

**Fix.** In part. The holder of a public block says so for any day.

**Tried and failed.** Considered and not built: a reader without witnesses could try tomorrow's key after silence. An entry that drops controls and hellos could then keep links readable for a day longer.

**Test.** `node.TestAWrongClockLocksNoReaderOutOfAPublicSiteInAnIsland`. `node.TestAWrongClockLocksNoReaderOutOfAnUnlistedSiteInAnIsland` is expected to fail.
