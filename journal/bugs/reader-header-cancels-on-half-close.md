# reader-header-cancels-on-half-close

State: fixed. Rank 1. Harm: wrong answer.

With `--tell-reader header`, a visitor who half-closed behind a request got 502, although the program carried it out.

**Found by.** An independent test of connections, by a model.

**How it showed.** Ten of ten posts that were piped into `wick connect` got 502 in place of 201.

**Cause.** `net/http` ends a request's context when it reads the client's end, and the reverse proxy then gave up.

**Fix.** `relay.UntilBreak` gives a context that only a break ends, and [one exchange](../one-exchange.md) passes the half-close on to the program.

**Tried and failed.** Nothing.

**Elsewhere.** The HTTP proxy did the same: see [proxy-departs-from-http](proxy-departs-from-http.md). The gate still takes a half-close for leaving, since browsers send no other.

**Cost.** A program hears of a visitor who has closed by an end of file, as it would directly, and may work on.

**Test.** The play "a half-close" of `daemon.TestEveryWayInBehavesAsADirectConnection`, which fails on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
