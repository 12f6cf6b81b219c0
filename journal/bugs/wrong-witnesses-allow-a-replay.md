# wrong-witnesses-allow-a-replay

State: open. Rank 3. Harm: wrong answer.

A recorded `GET` can reach a site again if its router restarts on an old disk with a slow clock, and the routers that it asks for the time are wrong too.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** A request travels with its hello, so only the disk and the time can show that it is a recording.

**Fix.** None has been tried, for lack of time. A holder could take early data only under a key that it has made since its start, at the price of a round trip for each visit. `--after-handshake` spares one program.

**Test.** `node.TestWrongWitnessesLetNoRecordedRequestRepeat`, which is expected to fail.
