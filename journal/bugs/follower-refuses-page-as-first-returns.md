# follower-refuses-page-as-first-returns

State: fixed. Rank 3. Harm: availability.

In the seconds after the first router has returned, a reader whom the second has just taken can get 503 for a page that was edited meanwhile. Asking again gets the page. This was new in 0.4.0.

**Found by.** The audit, in two slow runs of its plan `followers`.

**Cause.** From reading the code: the follower takes the visitor while it stands in, and has the new list by the time that the request comes. It dates the change to the start of the absence, and so [keeps its version back](../floors.md).

**Tried and failed.** Nothing was built. Serving that version would give out a page which is known to be replaced, and a request that has been read cannot be sent on to another holder. On six idle routers, 14 returns gave no 503 in 2,183 requests.

**Fix.** It went with [the new exchange](../holders-that-meet.md). The follower relays the page from the first holder.

**Test.** `holders.TestAFollowerRefusesNoVisitorWhenTheFirstHolderReturns`. It used to hold the copy back by a first holder that did not send the file, which would now stop the relay too, so it locks the copy instead.
