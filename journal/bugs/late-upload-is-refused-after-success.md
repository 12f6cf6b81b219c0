# late-upload-is-refused-after-success

State: fixed. Rank 2. Harm: lost data.

With `--tell-reader header`, an upload can be refused after its sender has had the program's success. That takes an upload with a stated length and no `Expect`, which quotes an HTTP request and begins more than 1 s after the program has answered.

**Found by.** An independent reading of the web layer, by a model.

**How it showed.** Node.js answered 202 to a request's head, and the body `GET /a HTTP/1.1` followed 2 s later. Directly, and through real routers without the header, it was stored. With the header, the sender got the 202 and then a reset, and nothing was stored. Each was run once.

**Cause.** The holder [refuses such a body](../../docs/protocol/web.md), since a program that leaves it unread would take it for a request with a forged reader. It holds an early success back until the upload has passed. But a client may wait for the answer before it sends, so the success was let go if no upload had begun after 1 s.

**Fix.** The end of such a success is never let go before the upload is whole. If none has begun after 30 s, the sender gets the router's refusal with the remedy, and the program a reset.

**Cost.** With the header, a client that waits for a whole success before it sends a body of a stated length is refused. It must send in chunks.
No design serves that client safely. Once it has the success, its body must pass unchanged. Node.js stores those bytes and Python's server runs them as a request, and nothing on the connection tells the two apart before then.

**Elsewhere.** An upload in chunks could be refused after its success for a field of its trailer. That field is now left out. The router's own `100 Continue` was held with the success behind it, and now goes ahead.

**Tried and failed.** Holding the success with no limit [was built](../holders-web-side.md), and hangs that client without a word. The rest were weighed and not built.

- A longer wait before letting it go only moves the gap.
- Letting the head go and holding the end of its body deceives a client that reads only the status, and a 204 has no body.
- Passing the body once the success has left lets a visitor forge a reader.
- A secret in the field's name or value protects no program that follows the manual, since that one reads `Wick-Reader` as it is.
- Sending a late body in chunks must be chosen before the answer comes. A program that reads only a stated length then stores nothing, and confirms it.
- Trying on another path whether a program skips bodies says nothing of this path's handler.

**Later.** The search of uploads, with its refusals and held answers, was removed once the header had [a secret name](reader-header-guesses-at-uploads.md).

**Test.** `serve.TestProseIsNotRefusedAsARequest`.
