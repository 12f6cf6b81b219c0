# follower-refuses-page-as-first-returns

State: open. Rank 3. Harm: availability.

Around the time at which the first router fails or returns, a second router can answer 503 for a file that has just changed. Asking again gets the file.

**Found by.** The audit, in two slow runs of its plan `followers`.

**Cause.** From reading the code: the follower takes the visitor while it stands in, and has the new list by the time that the request comes. It dates the change to the start of the absence, and so [keeps its version back](../floors.md).

**Tried and failed.** Nothing was built. Serving that version would give out a page which is known to be replaced, and a request that has been read cannot be sent on to another holder. On six idle routers, 14 returns gave no 503 in 2,183 requests.

**Fix.** In part. With [the new exchange](../holders-that-meet.md), the follower relays the page from the first holder.

**What is left.** The plan `followers` still gave one such 503 in 2,051 readings on eight cores, 6.5 s after the return. By reading, the follower had the news a moment before its meeting counted, and so found nobody to ask. It now waits then, but no test shows that this was the cause.
Six further runs, on starved routers, had 0, 0, 1, 2, 2 and 3 refusals in about 2,000 readings each. They are not traced. One guess is that a signpost puts a follower behind while it relays, and another that its call reaches the wrong holder.
The general mend would be to send such a reader on to another holder, as a holder that stops does, since the reader's router can ask any of them for a folder's file. That was not built.

**Test.** `internal.TestFilesAreServedAsFirstHoldersComeAndGo` plays that plan, and may fail. The mended part has `holders.TestAFollowerRefusesNoVisitorWhenTheFirstHolderReturns`. It used to hold the copy back by a first holder that did not send the file, which would now stop the relay too, so it locks the copy instead.
