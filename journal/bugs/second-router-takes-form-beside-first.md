# second-router-takes-form-beside-first

State: fixed. Rank 2. Harm: exposure.

A connection that was kept open still brought uploads by the form to a second router, which can read them, long after the first had returned.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** Whether the router stands in was asked once for each connection.

**Fix.** It is asked at each later request, as for folders, and the visitor is sent on.

**Cost.** Such an upload must be sent again.

**Tried and failed.** Nothing else was tried.

**Test.** `e2e.TestAKeptConnectionBringsASecondRouterNoFormBesideTheFirst`.
