# takeover-serves-withdrawn-file

State: fixed. Rank 2. Harm: exposure.

A second router that knew its copy to be out of date published it without a word when it took the block over, with files that had been deleted.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A text was deleted while the follower was off, and the first holder was then lost. The follower rightly served nothing until `wick rekey`, after which readers got the text, in 2 runs of 2.

**Cause.** Signing ends the following, and with it all that the router knew of the copy's age. The command compared the copy only with its own record.

**Fix.** The command first asks the router whether it serves the whole copy. If not, or if it cannot tell, the port is paused and the member is told why.

**Elsewhere.** That covers a copy that was put back, lags or was never whole, and a router that is still looking for other holders.

**Cost.** A takeover in a follower's first seconds needs `block resume`, even if nothing has changed.

**Test.** `e2e.TestATakeoverPublishesNoCopyThatIsOutOfDate`. The script passed once, and once with its control.
