# prose-is-refused-as-a-request

State: fixed. Rank 2. Harm: availability.

With `--tell-reader header`, an upload of a stated length got 422 if it quoted a request, or had a line such as `GET OUT!`.

**Found by.** An independent test of clients, by a model.

**Cause.** Python's server takes that line for a request in HTTP/0.9 if its handler has ignored the body, and such a request has no `Wick-Reader`.

**Fix.** The field has [a secret name](reader-header-guesses-at-uploads.md) that programs require, so no body is refused.

**Tried and failed.** Letting such lines pass [gives programs requests without that field](request-passes-unread.md). Closing behind each upload, and sending all in chunks, [break common programs](../holders-web-side.md). `--tell-reader proxy-protocol` has no such limit.

A prototype watched the program in place of the words. It stopped inside the line, and went on only once the system said that the program had read so far without answering. With Python's server, 5 of 5 such uploads reached a handler that reads, and 5 of 5 were refused at one that does not. But behind a TCP forwarder, such as containers have, 5 of 5 became requests without `Wick-Reader`, since a forwarder reads ahead.

So the holder cannot tell a handler that reads a body from one that ignores it and answers later. Both take all bytes in silence, for as long as they like. The first must get the line unchanged, and the second must not get it.

**Test.** `serve.TestProseIsNotRefusedAsARequest`.
