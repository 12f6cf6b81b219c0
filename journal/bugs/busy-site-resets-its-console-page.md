# busy-site-resets-its-console-page

State: fixed. Rank 3. Harm: availability.

A site that limits the rate of requests could not serve an ordinary page at `/console`. No release had this.

**Found by.** An independent test of the fixes to connections, by a model.

**How it showed.** At one request a second, every visit to that page was reset, and so was the site's own 503.

**Cause.** The router's own try of the page tripped the limit, which left it in doubt, and doubt refused the visitor.

**Fix.** In doubt, the router searches the rest of that connection's answers for the page's words. It refuses if it finds them, or if an answer is packed, partial or in HTTP/2.

**Cost.** Such a page is still reset if it is packed.

**Test.** `program.TestAnAnswerIsSearchedItselfIfTheRoutersTryIsTurnedAway`, which fails without the fix. The finder's script passes with and without its trigger.
