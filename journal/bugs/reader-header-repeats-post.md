# reader-header-repeats-post

State: fixed. Rank 1. Harm: wrong answer.

With `--tell-reader header`, a POST with an `Idempotency-Key` and no body could reach the program twice.

**Found by.** An independent test of connections, by a model. It was noted as a lead.

**How it showed.** The program closed a used connection without answering, and got the request again on a new one.

**Cause.** `http.Transport` takes that field for leave to repeat a request.

**Fix.** No transport is used any more. In [one exchange](../one-exchange.md), a request is written once, on a connection of its own, and a failure gives 502.

**Tried and failed.** Nothing.

**Elsewhere.** The HTTP proxy and the gate never used a connection twice, and now share the code.

**Cost.** The program gets a new connection for each request.

**Test.** `program.TestAPostReachesTheProgramAtMostOnce`, which fails on 0.3.1. It was not shown on separate processes.
