# hostile-guards-keep-a-site-down

State: open. Rank 3. Harm: availability.

A hostile guard can keep a site down for long, and an owner whose three guards all drop its calls cannot read its own site.

**Found by.** The project's own measurements of an earlier release.

**Cause.** An owner tests its guard only after a reader has failed, since frequent tests named owners. Its own visits go through its guards, and start no test.

**Tried and failed.** Nothing new. [Polls](../polls.md) has the earlier trials.

**Test.** `node.TestAnOwnerReadsItsSiteThoughItsGuardsDropItsCalls` shows the second half in virtual time, and is expected to fail. A guard that passes tests and drops readers has only been argued.
