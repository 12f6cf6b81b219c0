# refused-upload-shows-link

State: fixed. Rank 2. Harm: exposure.

After a web server had refused `Expect: 100-continue`, it saw the secret link or the nickname in the next request.

**Found by.** An independent test of privacy, by a model.

**How it showed.** curl got 417 and asked again on the same connection. That request's `Host` was unedited.

**Cause.** The filter waited for the first request's body, which never came, and so passed the second request as that body.

**Fix.** An answer that comes before any of an expected body gets `Connection: close`. A site could hide its answer from the filter, so under a nickname the stream is also reset if the expected body begins like a request.

**Tried and failed.** Resuming at a request's first line was not done, since a server could then switch the filter's framing.

**Elsewhere.** Every user of `headers.Requests` has the fix, and the exchange ends such a connection too. A client that ignores `Connection: close` can still show a server its own link.

**Cost.** Under a nickname, an upload with `Expect` whose content begins with an HTTP request is reset. It works by the link, and by the HTTP proxy.

**Test.** `discreet.TestAnAnswerBeforeAnExpectedBodyEndsTheConnection` and `TestARequestNeverPassesForAnExpectedBody`, which both fail on 0.3.1. The finder's script passed in two runs with its trigger, and in one without. On the holder's side, `serve.TestAnAnswerBeforeAnExpectedBody` has these cases.
