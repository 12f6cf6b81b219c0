# proxy-drops-header-and-post-repeats

State: fixed. Rank 1. Harm: wrong answer.

If an answer broke right behind its header, the HTTP proxy passed none of it on, and curl then sent its POST a second time.

**Found by.** An independent test of clients and connectors, by a model, while the other bugs of connections were being fixed.

**How it showed.** Twenty posts were carried out forty times, with no `--retry`.

**Cause.** `httputil.ReverseProxy` flushes a header from a timer, and the break came first. A client takes a used connection that ends without a byte for a stale one.

**Fix.** [One exchange](../one-exchange.md), which had been written but was not yet in the tested build, writes the header at once and lets the reset follow it. A failure before the header gives 502.

**Tried and failed.** Nothing.

**Elsewhere.** The gate and `--tell-reader header` share the code.

**Cost.** None.

**Test.** `proxy.TestTheHeaderOfAnAnswerThatBreaksArrives`, which fails on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
