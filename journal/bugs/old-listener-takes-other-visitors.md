# old-listener-takes-other-visitors

State: fixed. Rank 1. Harm: wrong answer.

After a router's restart, a Go program's old listener could be given the visitors of another block.

**Found by.** An independent test of connectors, by a model.

**How it showed.** Two programs listened on two blocks, and one was busy while the router restarted. It then answered 10 of 20 visitors of the other block.

**Cause.** A listener was named by a counter, which began at 1 in each run of the router.

**Fix.** The router draws each listener's number at random, from 64 bits. An old number is unknown to the next run, so `Accept` fails.

**Tried and failed.** Nothing.

**Elsewhere.** UDP listeners and a program with several listeners use the same numbers.

**Cost.** None.

**Test.** `control.TestAListenerGetsNoVisitorsFromTheNextRouter`, which fails with the counter. The finder's script passed in two runs, and in one with its trigger left out.
