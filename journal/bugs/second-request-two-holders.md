# second-request-two-holders

State: fixed. Rank 2. Harm: availability.

At a site with two holders, a download that was not the first request of its connection was reset when its holder died, or paused for 15 s.

**Found by.** An independent check of a record of requests, by a model.

**How it showed.** curl fetched a page and then a film over one connection. Every film at the affected holder broke, while a site with one holder outlasted the pause.

**Cause.** The other holder was asked for all of the connection's requests, and only the first answer's `Date` was allowed to differ.

**Fix.** The daemon follows the framing of requests and answers (`dialogue`). After a whole answer the next request stands alone, also if the one before was a `POST`. A header is compared leniently up to 64 KiB, with the interim answers before it. See [stand-ins](../stand-ins.md).

**Elsewhere.** A `Date` beyond the first KiB, and one after `103 Early Hints`, had the same effect and are mended. Pipelined requests are still repeated together, so the second `Date` makes the answers differ.

**Cost.** The reader's router parses each HTTP header once more.

**Test.** `e2e.TestLaterAndPipelinedRequestsAreTakenOverToo` fails without either half. `fetch.TestOnlySafeRequestsThatAwaitTheirAnswersAreRepeated` and `FuzzBytesPassAsTheyAre` cover the framing. The finder's script passed once with its trigger and once without.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
