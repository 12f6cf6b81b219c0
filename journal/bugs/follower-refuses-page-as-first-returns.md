# follower-refuses-page-as-first-returns

State: open. Rank 3. Harm: availability.

If the first router fails just after an edit, a second router that has heard of it, but has yet to copy it, answers 503 for that file until the first returns.

**Found by.** The audit, in two slow runs of its plan `followers`.

**Cause.** From reading the code: the follower takes the visitor while it stands in, and has the new list by the time that the request comes. It dates the change to the start of the absence, and so [keeps its version back](../floors.md).

**Tried and failed.** Serving the version before would give out a page which is known to be replaced. With [the new exchange](../holders-that-meet.md), the follower relayed the page on a new connection.
The plan `followers` then still gave one such 503 in 2,051 readings on eight cores. Six further runs, on starved routers, had 0, 0, 1, 2, 2 and 3 in about 2,000 readings each.

**Fix.** Only in part. [Relayed bytes travel within the meeting](../bytes-in-meetings.md), every holder that is met is asked, and a holder that falls behind during a request sends its reader on.
It was then called fixed, which was wrong. In one of five later runs whose records were kept, a file of 3 MiB was edited 1.5 s before its first holder was killed, and five readings got 503. No follower had its bytes.
The audit names this bug only for that case. A follower could instead take up an edit only once it has the bytes, or for as long as it may serve an old file in any case.

**Elsewhere.** One further run, on starved routers, served a version of that file up to 43 s after it had been replaced, seven times. Its record was lost, and the cause is not known.

**Test.** `internal.TestFilesAreServedAsFirstHoldersComeAndGo` plays that plan, and may fail. The mended part has `holders.TestAFollowerRelaysAndCopiesThoughEveryPickLeadsBackToItself`, `holders.TestARelayOutlastsTheFirstHolder`, `holders.TestAFollowerRefusesNoVisitorWhenTheFirstHolderReturns` and `daemon.TestAHolderThatFallsBehindDuringARequestSendsItsReaderOn`.
