# early-reset-is-lost

State: fixed. Rank 2. Harm: crash or hang.

When a client reset its connection within the first round trip, the published program kept its end open for three minutes.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** It happened to about 3 in 10 connections that were reset within 16 ms.

**Cause.** The holder had acted on the hello, and a stream that was never answered sent no farewell.

**Fix.** The hello's flow is kept for one timeout. If the reply comes, it is answered with a reset and a farewell. No further hello goes to a site that does not answer.

**Elsewhere.** A paused reader now [hears that its holder stops](paused-downloads-lost.md). One that is over 5 s away does not, since a stopping router stays for no longer.

**Cost.** A holder may begin to send a page that nobody wants any more.

**Test.** `session.TestAReaderThatLeavesBeforeTheFirstReplyResetsItsHolder` fails without the fix. It was not run with real routers.
