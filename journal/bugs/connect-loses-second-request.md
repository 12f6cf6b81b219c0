# connect-loses-second-request

State: fixed. Rank 2. Harm: lost data.

At a site with `--tell-reader header`, `wick connect` exited 0 although only the first of several requests in its input had reached the program.

**Found by.** An independent test of the fix for [connect-succeeds-when-site-hangs-up](connect-succeeds-when-site-hangs-up.md), by a model.

**How it showed.** Of three `PUT`s to a program whose answers state no length, one arrived, in 5 runs of 5.

**Cause.** Such an answer ends the connection. The holder had already read the later requests into a buffer, and dropped them without withholding the receipt.

**Fix.** What is left in that buffer costs the receipt.

**Elsewhere.** So does a request that the holder cannot parse, that ends in its header, that it refuses itself, or for which the program cannot be reached.

**Cost.** None.

**Test.** `program.TestARequestThatReachesNoProgramGetsNoReceipt` fails without the fix. The finder's script passed with and without its trigger.
