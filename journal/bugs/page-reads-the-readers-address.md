# page-reads-the-readers-address

State: fixed. Rank 1. Harm: exposure.

With `wick browse --proxy`, a page could read the real addresses of the member's computer and router from an error page.

**Found by.** An independent test of privacy, by a model.

**How it showed.** A site broke an answer off, and its script read a text with both ends of the gate's connection.

**Cause.** The gate put the system's error into a page under the site's own origin.

**Fix.** The gate's text is fixed. The proxy quotes only the router's own errors.

**Tried and failed.** Nothing.

**Elsewhere.** The holder's 502 under `--tell-reader header` is a fixed text too.

**Cost.** The page no longer says which address did not answer.

**Test.** `browser.TestAFailureTellsAPageNoAddress` and `proxy.TestAnErrorPageQuotesNoErrorOfTheSystem`, which both fail on 0.3.1. `internal/cli/testdata/browse.txtar` demanded the proxy's address in that page, and now demands that it has none. The finder's script passed in two runs with its trigger, and in one without.
