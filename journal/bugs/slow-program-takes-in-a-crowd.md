# slow-program-takes-in-a-crowd

State: open. Rank 3. Harm: availability.

If a site's program stalls for seconds while a crowd arrives on a narrow line, that crowd's pages can take minutes, where they should be refused. Later visitors are served first.

**Found by.** The tracing of [site-stays-full-after-a-crowd](site-stays-full-after-a-crowd.md), by a model.

**Cause.** A holder keeps room for an answer for only 0.1 s, so a program that stalls is given every visitor that comes meanwhile. A request that the program has had can no longer be refused.
In virtual time, a program that took 5 s left 296 answers waiting for a leg that carries 150 in half a minute.

**Tried and failed.** Keeping that room for 8 s while other answers waited did nothing for a crowd that found the leg idle. It also [refused most of a chat's long polls](long-polls-fill-a-busy-site.md), which look just like a stalled program.

**Test.** `session.TestASlowProgramIsGivenNoMoreVisitorsThanItsLegSoonCarries` is expected to fail.
