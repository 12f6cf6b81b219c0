# silent-websocket-changes-holder

State: fixed. Rank 2. Harm: wrong answer.

A WebSocket whose client had sent nothing yet could move to a site's other holder with no break, and miss what the first one had to tell it.

**Found by.** An independent test of the fixes to connections, by a model, as a lead from reading the code.

**How it showed.** A Go test showed that the request counted as safe to repeat. It was not shown with real routers.

**Cause.** The request for an upgrade is a `GET`, and two servers answer it with the same bytes.

**Fix.** A request with an `Upgrade` field is not safe to repeat, so its connection waits for its own holder.

**Elsewhere.** A plain `GET` of an endless feed still moves if the other feed has the same bytes so far. The same reading showed that an idle connection fetched its whole last answer again from the other holder. It now waits until it has a new request.

**Cost.** A download whose client offers an upgrade, as `curl --http2` does, is not taken over.

**Test.** The case "an upgrade" of `fetch.TestOnlySafeRequestsThatAwaitTheirAnswersAreRepeated`, and `e2e.TestLaterAndPipelinedRequestsAreTakenOverToo`. Both fail without the fix.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
