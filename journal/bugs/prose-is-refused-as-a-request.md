# prose-is-refused-as-a-request

State: open. Rank 2. Harm: availability.

With `--tell-reader header`, an upload of a stated length gets 422 if it quotes a request, or has a line such as `GET OUT!`.

**Found by.** An independent test of clients, by a model.

**Cause.** Python's server takes that line for a request in HTTP/0.9 if its handler has ignored the body, and such a request has no `Wick-Reader`.

**Tried and failed.** Letting such lines pass [gives programs requests without that field](request-passes-unread.md). Closing behind each upload, and sending all in chunks, [break common programs](../holders-web-side.md). `--tell-reader proxy-protocol` has no such limit.

**Test.** `serve.TestProseIsNotRefusedAsARequest` is expected to fail.
