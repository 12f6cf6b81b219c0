# late-upload-is-refused-after-success

State: open. Rank 2. Harm: lost data.

With `--tell-reader header`, an upload can be refused after its sender has had the program's success. That takes an upload with a stated length and no `Expect`, which quotes an HTTP request and begins more than 1 s after the program has answered.

**Found by.** An independent reading of the web layer, by a model.

**How it showed.** Node.js answered 202 to a request's head, and the body `GET /a HTTP/1.1` followed 2 s later. Directly, and through real routers without the header, it was stored. With the header, the sender got the 202 and then a reset, and nothing was stored. Each was run once.

**Cause.** The holder [refuses such a body](../../docs/protocol/programs.md#telling-the-reader), since a program that leaves it unread would take it for a request with a forged reader. It holds an early success back until the upload has passed. But a client may wait for the answer before it sends, so the success is let go if no upload has begun after 1 s.

**Fix.** None yet. An upload in chunks, and a port with `--tell-reader proxy-protocol`, are not affected.

**Tried and failed.** Holding the success until the upload is whole [was built](../holders-web-side.md), and hangs a client that waits for its answer. The rest were weighed and not built.

- A longer wait only moves the gap, and delays that client.
- Passing the body once the success has left lets a visitor forge a reader: Python's server answers first, and then reads the body as a request.
- Sending every body in chunks needs no refusal, but must be chosen before the answer comes, and many programs read only bodies with a stated length.

**Test.** `serve.TestAnUploadThatBeginsLateIsNotConfirmedAndThenRefused` is expected to fail.
