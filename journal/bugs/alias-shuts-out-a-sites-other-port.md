# alias-shuts-out-a-sites-other-port

State: fixed. Rank 2. Harm: availability.

In Firefox, an unlisted program's page could not fetch from another port or subdomain of its own site.

**Found by.** An independent test of clients, by a model. It showed in 2 of 2 runs, and in 0 of 2 with `--show-link`.

**Cause.** A preflight and a plain request to another origin have no cookie, and the gate then wanted an `Origin` or `Referer` with the very same host and port.

**Fix.** Any port and subdomain of the same alias will do. Only a page that the gate has admitted can be at one.

**Tried and failed.** Nothing.

**Cost.** None.

**Test.** `browser.TestAPageMayAskEachPortAndSubdomainOfItsOwnAlias`.
