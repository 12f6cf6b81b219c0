# get-reaches-one-holder-twice

State: fixed. Rank 1. Harm: wrong answer.

While one of a site's two routers was stopping, a `GET` could reach its other router's program twice.

**Found by.** `audit.TestPromisesHoldThroughTheShortPlan` at 9276d616, in 3 of 569 cases of the check **once**. Its routers waited five times as long as they ran. Each request arrived again 1.2 s after its first arrival.

**Cause.** The request waited unread at one holder, which fell silent, so a takeover brought it to the other's program. The first holder then returned and gave the stream back, and the reader started that again at the other. A holder checked only takeovers against what its program had read, and never a first stream. A first hello that was held up for longer than the takeover did the same. Eight routers showed the first order in 8 of 8 runs, with the second arrival 0.6 to 1.2 s late. That the audit met this order is inferred from those times.

**Fix.** A holder has one memory of requests (`core/session/requests.go`). It notes a family of streams when its program first reads the family's first request, and refuses every other stream that brings that request. It checks when it admits a stream and again at the first read, since two copies can both wait for a busy program. The last bit of a stream's ID tells a family's first stream from the takeover of a later request, which must pass. The reader keeps its takeover until a holder that has returned has also read the request.

**After it.** On the same eight routers the `GET` arrived once and the client got its page, in 10 of 10 runs. A `POST` and a raw stream each arrived once in 3 of 3.

**Tried and failed.** The reader could instead end a stream that is given back once it has a takeover. That ended the repeat in 8 of 8 runs, but reset the client in 3 of them, because the holder's return had cancelled the takeover. It also left the late hello. One table bounded by size alone was rejected unbuilt: a holder with 1,000 requests a second would forget [a stray request](late-takeover-repeats-a-stray-request.md) within about two minutes. So the memory keeps all requests for 226 s, and without a time limit those whose readers may not know where they went.

**Cost.** A holder keeps one more entry for each connection, for 226 to 452 s and up to 131,072 of them. The second program may see a connection that brings no bytes. A holder can tell that a stream is not its family's first.

**Test.** `session.TestARequestIsReadOnceInEveryOrderOfItsTakeoverAndItsReturn` fails without the fix in all of its 120 cases. So do the two tests after it, and `fetch.TestATakeoverGoesOnUntilTheReturningHolderHasReadTheRequest`.
