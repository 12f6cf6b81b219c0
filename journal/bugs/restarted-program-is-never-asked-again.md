# restarted-program-is-never-asked-again

State: open. Rank 2. Harm: crash or hang.

If a site has two routers and one is off, a request that comes while the other's program restarts hangs for 45 s and then fails.

**Found by.** An independent check of recorded requests against the promises, by a model. All 8 requests hung in each of 6 runs. With both routers on, they got 502 in about 2 s.

**Cause.** `dialer.replied` turns down every later answer from a holder that has once refused the stream, while `picks.mayFindTaker` goes on waiting for the silent one.

**What to try.** Forget a refusal once the wait for a silent pick has lasted some seconds. No fix has been tried.

**Test.** `node.TestARequestThatMeetsARestartingProgramEndsSoonThoughItsOtherRouterIsOff` is expected to fail.
