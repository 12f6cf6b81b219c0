# reader-header-guesses-at-uploads

State: open. Rank 2. Harm: exposure.

With `--tell-reader header`, a program that stops reading an upload within a word, and keeps the connection, can find a request without `Wick-Reader` in its rest.

**Found by.** Reading, by a model.

**Cause.** The holder cannot see how much of a body a program has read, so it judges each line. It lets `BUDGET 2027` pass, whose end Python takes for HTTP/0.9. Such a request has no rooted path and names no reader, and its answer does not pass.

**Tried and failed.** Closing behind each upload, and sending all in chunks, [break common programs](../holders-web-side.md). Refusing such lines too would refuse ordinary prose.

Refusing every line that ends in `GET` and a word, which needs no guess, was built. It refused 7 of 100 uploads of 100 MiB of random bytes, which stand for any archive or film, so it was taken back. Watching what the program has read [fails behind a forwarder](prose-is-refused-as-a-request.md).

**Test.** `serve.TestNoEndOfAnUploadIsARequestWithoutItsReader` is expected to fail.
