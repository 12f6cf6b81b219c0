# interim-answers-for-another-site

State: fixed. Rank 2. Harm: wrong answer.

A Python program on the HTTP proxy could get one site's page as the answer of the next site that it asked.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** The first site sent `103 Early Hints` before its page.

**Cause.** Python takes any interim answer but 100 for the final one. The proxy passed them all on, over a connection that the client shares between sites.

**Fix.** The proxy and the gate pass on only a `100 Continue` that the client has asked for.

**Tried and failed.** `Connection: close` in the interim answer was not built. Python would still lose the first page, and a strict parser may refuse what follows it.

**Elsewhere.** A holder with `--tell-reader header` still passes them all on, since its connection is for one site.

**Cost.** Clients of the HTTP proxy get no early hints, which departs from RFC 9110, 15.2. They get no `102 Processing` either. Three checks that used 102 or 103 now ask for a 100.

**Test.** `proxy.TestAClientGetsNoInterimAnswerThatItHasNotAskedFor` fails without the fix. The finder's script passed once with its trigger and once without.
