# wrong-witnesses-allow-a-replay

State: fixed. Rank 3. Harm: wrong answer.

A recorded `GET` can reach a site again if its router restarts on an old disk with a slow clock, and the routers that it asks for the time are wrong too.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** A request travels with its hello, so only the disk and the time can show that it is a recording.

**Fix.** By default [no request travels with a hello](seizure-reads-link-and-path.md), so a recording has none. With `early` it took [a floor from friends](wrong-witnesses-replay-an-early-request.md).

**Cost.** A round trip.

**Test.** `node.TestWrongWitnessesLetNoRecordedRequestRepeat` failed before.
