# question-breaks-web-servers

State: fixed. Rank 2. Harm: availability.

Some web servers that were published without `--http` on a port other than 80 had their visitors reset, and one in Node.js crashed.

**Found by.** An independent test of [another fix](raw-stream-that-is-a-request-is-edited.md), by a model. No release had it.

**Cause.** The router's question for the protocol named no host, asked for the front page, was in HTTP/1 only, and took 3 s of silence for a no. At a server that takes one connection at a time, it could wait behind the visit itself.

**Fix.** The question names the site and a page that nobody has, follows the visitor's version of HTTP, and waits for 30 s. A visit that has had an answer in HTTP needs none. One that has sent only a part of a head gives up its connection meanwhile.

**Cost.** A program that only listens has such a visit reset after 30 s. Redis logs the question as an attack, as it would the visit.

**Test.** `serve.TestABusyWebServerIsAskedUnderItsNameAndThenGetsTheWholeHead`, `serve.TestAnAnswerInHTTPNeedsNoFurtherQuestion` and `program.TestAServerHearsNoLinkByHTTP2`.
