# follower-refuses-page-as-first-returns

State: fixed. Rank 3. Harm: availability.

Around the time at which the first router fails or returns, a second router can answer 503 for a file that has just changed. Asking again gets the file.

**Found by.** The audit, in two slow runs of its plan `followers`.

**Cause.** From reading the code: the follower takes the visitor while it stands in, and has the new list by the time that the request comes. It dates the change to the start of the absence, and so [keeps its version back](../floors.md).

**Tried and failed.** Serving the version before would give out a page which is known to be replaced. With [the new exchange](../holders-that-meet.md), the follower relayed the page on a new connection.
The plan `followers` then still gave one such 503 in 2,051 readings on eight cores. Six further runs, on starved routers, had 0, 0, 1, 2, 2 and 3 in about 2,000 readings each.

**Fix.** [Relayed bytes travel within the meeting](../bytes-in-meetings.md), every holder that is met is asked, and a holder that falls behind during a request sends its reader on.

**Test.** `holders.TestAFollowerRelaysAndCopiesThoughEveryPickLeadsBackToItself`, `holders.TestARelayOutlastsTheFirstHolder`, `holders.TestAFollowerRefusesNoVisitorWhenTheFirstHolderReturns` and `daemon.TestAHolderThatFallsBehindDuringARequestSendsItsReaderOn`.
