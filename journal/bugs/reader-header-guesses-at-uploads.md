# reader-header-guesses-at-uploads

State: fixed. Rank 2. Harm: exposure.

With `--tell-reader header`, a program that stopped reading an upload within a word, and kept the connection, could find a request in its rest that named no reader.

**Found by.** Reading, by a model.

**Cause.** The holder cannot see how much of a body a program has read, so it judged each line. It let `BUDGET 2027` pass, whose end Python takes for HTTP/0.9.

**Fix.** Each port's header has a random name of 130 bits, which `wick serve` prints, and the program refuses a request without it. Nothing in a body can then pass for the router's word, so no body is searched, held or framed anew.

A secret name alone was not enough. An unread body can begin a request that takes the next head for its own body, or can end in `TRA` before a request whose method is `CE`. A program may then show that head to the visitor. So a request with a body is the last of its connection, and `TRACE` is refused. Only the visitor is told of that close, since Node.js drops an upload that it has answered if its request says close.

**Tried and failed.** Sending all in chunks, and telling the program to close, [break common programs](../holders-web-side.md). Refusing every line that ends in `GET` and a word refused 7 of 100 uploads of 100 MiB of random bytes. Watching what the program has read [fails behind a forwarder](prose-is-refused-as-a-request.md).

**Cost.** A port that an earlier release served in this way takes no visitors until `wick serve` is repeated, and its program must be given the name. A client connects anew after each upload. A program that shows visitors their requests' headers gives the name away, which helps them only if it also leaves bodies unread.

**Test.** `program.TestNoBodyCanPassForARequestWithAnotherReader`, with Python's server, and `serve.TestNoHeadWithTheSecretFieldFollowsAnUpload`.
