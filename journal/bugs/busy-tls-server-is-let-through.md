# busy-tls-server-is-let-through

State: fixed. Rank 2. Harm: exposure.

A web server under TLS on an unusual port was let through for a minute, private pages and all, if it was too busy for the router's test.

**Found by.** An independent test of the fixes to privacy, by a model.

**How it showed.** With Apache's five workers taken, one visit was enough. Ten seconds later another visitor got the status page.

**Cause.** [The test](private-page-under-tls.md) took no answer for the answer no, and kept that.

**Fix.** A test that fails leaves the last verdict as it was, and with none it refuses. A refused program is tested again before the next visitor is connected, so one that takes a visit at a time gets its verdict too.

**Elsewhere.** The test of an ssh server's key had the same fault. A mail server under TLS on port 465 is now refused, and HTTP/2 is judged also if its server speaks first.

**Cost.** The first visitor of a TLS program that takes one visit at a time is refused, in each run of the router.

**Test.** `program.TestAProgramUnderTLSThatTakesOneVisitAtATimeIsTriedBetweenThem`, which fails without the fix. The finder's script, with real Apache, passes with and without its trigger.
