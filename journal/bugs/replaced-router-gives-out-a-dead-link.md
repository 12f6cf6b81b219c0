# replaced-router-gives-out-a-dead-link

State: fixed. Rank 2. Harm: wrong answer.

On a router whose claim had been replaced, or that had given its site up, `wick link add` printed a link that opened nothing, and succeeded without a warning.

**Found by.** A lead from an independent test, by a model.

**Cause.** The command never asked whether this router serves the site.

**Fix.** It refuses, and says to run it on the router that does, or to rekey first.

**Tried and failed.** Nothing.

**Elsewhere.** `wick second-router invite` refused already. `wick serve` stores its port for a later rekey, and says that it is not served.

**Cost.** Readers can be added to such a site only after the rekey.

**Test.** `e2e.TestARouterGivesOutNoLinkToASiteThatItDoesNotServe` fails without the fix.
