# The holder's side of the web

**Partly gone.** The refusal of uploads that quote a request, and the holding of their answers, have been removed. [A secret name](bugs/reader-header-guesses-at-uploads.md) for the reader's header took their place.

## The problem

A holder read HTTP in five ways. A line filter hid links, a second one looked for private pages in any line, a third read HTTP/2, a pattern guarded Unix sockets, and the stream guessed
where answers end. With `--tell-reader header` a sixth took over, which wrote every message anew on a connection of its own. Each had its own idea of where a message ends, and the bugs lay between them.

## One parser, and filters on a plain join

| Option | Verdict |
| --- | --- |
| [The exchange](one-exchange.md) for every program, with a connection for each request | Not built. It must imitate half-closes, resets and receipts, which `relay.Join` simply has. It also hides a program's close, and cannot carry a protocol that only starts as HTTP |
| Mark each port as web or raw, by its number or a stored flag | Not built. People run other things on 5000 and 8000, and web servers on any port |
| Mark a port as web once it has answered in HTTP | Not built. MongoDB, Tor and any echo server can be made to answer so, and one visitor could then shut out all others |
| **Decide for each visit. Read requests strictly, let anything else pass unread, and pass no page that answers unread bytes** | Built |

The old search took any line for a request, since a server may divide bytes otherwise than we do. The new rule needs no such guess: each answer must belong to a request that the holder has read.
A body that quotes a request could still lend its answer to the next real one, so it is the last of its visit.

The first parser refused a space in a target. Such a request would have passed unread, with the link in its `Host`, so the parser takes it.

HTTP/2 was to be refused, but gRPC would have stopped. It is now read by `http2.Framer`. That was rejected [before](bugs/private-page-under-tls.md) for refusing frames that a server may accept, but a refusal now ends the visit before the server has the frame.
The upgrade to `h2c` is taken out, so HTTP/2 can start only at a visit's first byte.

## Uploads and the reader's name

A program that ignores a body reads it as the next request, whose `Wick-Reader` the visitor has written or left out. `Connection: close` prevents that, but Node.js then
[drops an upload that it has answered](bugs/reader-header-closes-behind-an-upload.md). From outside, the two programs look alike until the harm is done.

| Option | Verdict |
| --- | --- |
| A secret beside `Wick-Reader` | Not built. Every program that follows the manual could be fooled until it was changed |
| Spool each body, and say close only if it quotes a request | Not built. It ends streamed uploads and early refusals, and Node.js still loses those bodies |
| Send bodies in chunks that split such lines | Built only for bodies that come in chunks. Many programs take none |
| Refuse only a body that names `Wick-Reader` | Not built. A request without the header passes for the main link's at most programs |
| **Refuse a body at a line that ends as a request's does** | Built |

Three things were not in the first plan.

- Python takes an unfinished line at the end of its input for a whole one. So a line is held back while it would be a request if the visitor stopped there.
- A refusal behind Node's early 202 would have been the same silent loss. So such a success waits until the upload has passed. A client may also wait for the answer before it sends, so an upload that had not begun after a second let the answer go. That [lost data](bugs/late-upload-is-refused-after-success.md), and such a client is now refused.
- By calculation, `GET`, a blank and any word come at a line's end in about one of fifteen gigabytes of random bytes. So the two-word form of HTTP/0.9 counts only with a path that is printable or rooted, and with both unless it is the whole line. That makes it about one in several terabytes.
  A first version wanted two letters in that path, and real Python showed that `GET a` passed.

The first version stopped watching once the answer had said that the connection would end. But Python's server sends answers with no length and reads on. The second trusted the request's own close, as 0.4.0 did. But a Python handler that sends `Connection: keep-alive` undoes that, and a visitor then named itself another reader. So every body is watched.

With Node.js 20, six uploads of 100 kB to 5 MB arrive whole, with a length and in chunks. With the field put back, the first stored nothing.

## Private pages

A page was known by a phrase, such as "Scoreboard: ". It is now known by markup, taken from the strings of Apache 2.4, lighttpd 1.4, nginx, PHP 8.2, Werkzeug and Go, and from published pages of Rails. Spring's was not checked.
A visitor may still post that markup, so the router also asks for a random path. That alone was wrong: the old tests' server shows its status page at every path, and passed. A page that begins as the private one does now counts in any case.

Trying a page before the request is passed on would have been simpler. But the try then uses up a rate limit or a one-time password, and the visitor never gets its page. So the answer still waits, and now only a success does.

## What an independent test found

A model tried the first version on real routers, with Apache 2.4, Node.js 20, Python 3.11 and curl, beside a direct connection and 0.4.0. Each case was run once before and once after its fix.

| Find | In 0.4.0 | Fix |
| --- | --- | --- |
| An error that answered an unread `HEAD` seemed to have a body, and Apache's status page passed as that body, in 4 of 4 ways | No | Only the head of such an error passes. Looking for `HTTP/` at the body's start would miss an answer in HTTP/0.9 |
| A page in answer to `CONNECT` passed for a tunnel. This was found by reading, and shown with a mock | Not tried | An answer with a type or a length opens none |
| A `POST` behind a body that quotes a request was carried out, and its answer became a reset. A browser then sends it again | No | It is not passed on |
| `curl -T -` ended with success and nothing was stored, when a quoting line came 2 s after Node's 202. A 303 was not held at all | Yes, for any text | Chunks are split in place of a refusal. A sized upload that has begun is waited for without a limit |
| Python takes `HTTP/+1.1` for a version, so a request with no `Wick-Reader` arrived | No | The watch takes what Python does |
| A request behind an unread one reached the server with its link | No | The error ends the visit |
| A link as the host of a target reached the server | Yes | It is hidden too |

Holding every early success until its upload is whole was built, and taken back: `daemon.TestEveryWayInBehavesAsADirectConnection` has a client that waits for the answer before it begins.
Holding only the last byte was not built, since many clients look at nothing but the status.

Splitting chunks took an upload of 30 MB from 1.7 s to 3.9 s, in one run on a busy machine.

Node.js closes a connection that is idle for 5 s after its answer, even in the middle of an upload. `curl -T -` that pauses so long then fails over loopback, because its second write meets the reset. Through the mesh it ended with success, as in 0.4.0, until the holder learnt to [tell a close from a half-close](bugs/closed-program-takes-upload.md).

Two leaks remain, both by a visitor's own odd bytes. A request behind more than four empty lines passes unread, with its link. And Python takes a line of `GET` and an unprintable word for a request, which gets no answer through. Refusing that would refuse about one in 500 GB of random bytes, by calculation.

## Stalled downloads

The program's send buffer grows with its congestion window, which our end can only influence. These are single runs with plain sockets, BBR and 200 MiB.

| Segment | Our receive buffer | Left in the kernel | Speed |
| --- | --- | --- | --- |
| 15,000, as built | 64 KiB | 1,088 KiB | 811 MB/s |
| 15,000 | 16 KiB | 757 KiB | 357 MB/s |
| 7,000 | 16 KiB | 574 KiB | 280 MB/s |
| 3,000 | 16 and 8 KiB | 766 and 572 KiB | 349 and 158 MB/s |
| 1,400 | 16, 8 and 4 KiB | 882, 689 and 508 KiB | 329, 170 and 76 MB/s |

None brings 450 downloads within 128 MiB, so the holder [counts them](bugs/stalled-downloads-fill-the-kernel.md). Charging them to the session's pool of 64 MiB was not built: it has no room for the 50 paused downloads that must survive.
