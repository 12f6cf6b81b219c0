# page-fills-its-readers-router

State: fixed. Rank 2. Harm: availability.

One page could make its reader's router hold a gigabyte, for as long as it was open.

**Found by.** An independent test of privacy, by a model.

**How it showed.** Each of 250 pictures got an unfinished header of 247 kB in tiny fields. The router grew from 20 to 980 MiB.

**Cause.** A header was bounded in bytes only, and `net/http` keeps about 90 bytes for each field that it has parsed. Nothing bounded its time.

**Fix.** An answer's header is parsed only once it is whole, and may have 500 fields and take four minutes.

**Tried and failed.** Nothing.

**Elsewhere.** The gate and `--tell-reader header` share these bounds, and `relay.ServeHTTP` bounds a request's fields. There is still no bound on the sum: each open answer can hold its 256 KiB.

**Cost.** An answer with more fields gets 502.

**Test.** `proxy.TestAnAnswerWithEndlessFieldsIsGivenUp` and `server.TestAHeaderIsBoundedInFieldsAndABodyIsNot`, which both fail on 0.3.1. In the finder's script the router grew to 29 and 30 MiB, and to 113 MiB with the same bytes in one field.
