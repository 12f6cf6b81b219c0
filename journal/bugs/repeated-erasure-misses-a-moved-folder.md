# repeated-erasure-misses-a-moved-folder

State: fixed. Rank 2. Harm: exposure.

An erasure by the site's name left the versions from before a move at a second router that was off.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** The command learnt the folder's former IDs only from the copies within reach.

**Fix.** Such an order names the port, and is for all that the copy of that port has had.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `history.TestARepeatedOrderForASiteTakesWhatItsFolderHadBeforeAMove`.
