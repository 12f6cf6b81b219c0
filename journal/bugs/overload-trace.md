# overload-trace

State: fixed. Rank 2. Harm: crash or hang.

After a minute of overload of the processor, pages still failed or were slow 30 s later.

**Found by.** An independent check of a record of requests, by a model.

**How it showed.** Sixteen routers on one core were offered three times their capacity, and thousands of connections were still open when that ended.

**Cause.** A starved router counted a connection only until its holder replied. That reply passes every queue, so the router took on new pages while the old ones were many seconds behind.

**Fix.** A `GET` keeps its place until its answer has ended or 80 KiB of it have come, and for 4 s at most. Other connections give it up at the reply, as before.

**Tried and failed.** The two other suspected causes, both in the shedding of a link's window, were left alone, since wider shedding has caused false refusals before.

**Elsewhere.** The audit's plan `return` was run with 32 routers starved on three cores. With the fix it had 27 late or failed requests in one run, beside other work, and none in a second run by itself. Those that were printed failed within 2 s at one router, as refusals do. One run by itself without the fix had none.

**Cost.** A starved router refuses sooner, and a slow web server's pages count against it.

**Test.** `engine.TestAPageKeepsItsPlaceUntilItHasCome` fails without the fix. The finder's script ran in turn without and with the fix, twice each, and not the ten times that were asked for. Without it 75 of 1,593 and 373 of 1,551 pages failed. With it 0 of 1,254 and 0 of 1,779 did, with a median of 0.2 s. The first of those two had a draft that also counted uploads. It was not run without its trigger.
