# cancelled-file-goes-on-being-sent

State: fixed. Rank 1. Harm: exposure.

After `wick outbox --cancel` had said "No more of it is sent", a file of up to 300 kB still went out on a slow line, and was delivered.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A cancel was noticed only when the next bytes were read from the outbox, and a session reads 256 KiB ahead. The router's next look at the outbox came 30 s later on average, and closed the connection in good order, which sends the rest too.

**Fix.** The command tells the router, which ends that attempt before it answers. A connection whose caller has given up is reset. Only then does the command say that no more is sent.

**Looked for elsewhere.** Collections and forwardings use the same client, and are reset likewise.

**Cost.** None.

**Tried and failed.** Nothing. The earlier fix of [cancelled-file-is-delivered](cancelled-file-is-delivered.md) was tested only with files larger than that buffer.

**Test.** `e2e.TestACancelledFileGoesNoFurtherOnASlowLine`.
