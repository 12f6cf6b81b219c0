# restarted-program-is-never-asked-again

State: fixed. Rank 2. Harm: crash or hang.

If a site has two routers and one is off, a request that comes while the other's program restarts hangs for 45 s and then fails.

**Found by.** An independent check of recorded requests against the promises, by a model. All 8 requests hung in each of 6 runs. With both routers on, they got 502 in about 2 s.

**Cause.** `dialer.replied` turns down every later answer from a holder that has once refused the stream, while `picks.mayFindTaker` goes on waiting for the silent one.

**Fix.** While a stream waits only for silent holders, a program's refusal lapses, and that holder is asked again: after 3 s, then after as long as the stream has waited, and at most after 8 s. After 30 s a refusal stands. A refused request has not been read, so none arrives twice.
In virtual time, requests that met a program which was down for 3 s were answered after 4.6 to 11.3 s.

**Tried and failed.** Asking by the pick of the first refusal missed two requests of four, since heralds had led that pick past the silent holder. Asking from 1 s on sent 23 hellos where an older test allows 20.

**Cost.** A program that stays down is offered each such request about four more times.

**Test.** `node.TestARequestThatMeetsARestartingProgramEndsSoonThoughItsOtherRouterIsOff`.
