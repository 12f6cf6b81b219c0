# paused-router-leaves-commands-guessing

State: fixed. Rank 3. Harm: crash or hang.

While its router was paused, `wick mirror` ended with only "context deadline exceeded". `wick send`, `wick confirm`, `wick history` and `wick card` waited without a word or an end.

**Found by.** An independent test of mirrors, by a model.

**Cause.** The system accepts connections for a paused process. A command could not tell that from a slow mesh, and only the requests that never involve the mesh had a limit.

**Fix.** While a command's request waits, a second one that needs no work follows every 2 s. If that gets no answer in 30 s, or before the first runs out of time, the command says that the router does not answer.

**Tried and failed.** Nothing.

**Elsewhere.** Every command shares this client. The waits that `--wait` governs, and programs that use the Go package, still outlast any pause.

**Cost.** A command gives up on a router that is paused for over 32 s. A file that it was sending stays in the outbox.

**Test.** `control.TestAPausedRouterIsToldFromASlowMesh` fails without the fix.
