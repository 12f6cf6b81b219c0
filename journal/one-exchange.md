# One exchange for three HTTP hops

**Partly gone:** holders no longer use it.

Three places read an HTTP request and write it anew: the HTTP proxy, the browser's gate, and a holder with `--tell-reader header`. Each ran its own
`httputil.ReverseProxy`, and each had been cured of different traps. All three now use `relay.Exchange`. The rule is that a hop behaves as a direct
connection would: a body arrives whole or ends in a reset, and nothing is sent twice.

## What the standard library did

| Trap | Bug |
| --- | --- |
| The server drops up to 256 KiB of an upload when the answer begins | [reader-header-holes-upload](bugs/reader-header-holes-upload.md) |
| The upload ends with the answer | [proxy-cuts-accepted-upload](bugs/proxy-cuts-accepted-upload.md) |
| Connections are closed in good order after a break, and bytes read ahead of an upgrade are lost | [reader-header-hides-breaks](bugs/reader-header-hides-breaks.md) |
| A half-close cancels the request | [reader-header-cancels-on-half-close](bugs/reader-header-cancels-on-half-close.md) |
| The transport repeats some posts | [reader-header-repeats-post](bugs/reader-header-repeats-post.md) |
| A request's trailer is copied before it is read | [proxy-drops-trailers](bugs/proxy-drops-trailers.md) |
| A header's fields are parsed as they come, without a bound on their number | [page-fills-its-readers-router](bugs/page-fills-its-readers-router.md) |
| Some lawful answers are refused | [proxy-departs-from-http](bugs/proxy-departs-from-http.md) |

## The options

Only the last was built. The others were judged by reading.

| Option | Verdict |
| --- | --- |
| `EnableFullDuplex` in each place | Cures the first trap alone |
| Share the proxy's cures, and keep `ReverseProxy` | Leaves the second trap and the last four, which the proxy had or which lie in the transport |
| Edit the stream with `headers.Filter`, and join the connections | Cures all by passing bytes as they are. But a program may divide those bytes otherwise than the filter does, so a visitor could forge `Wick-Reader` |
| Let `net/http` parse the request's header, take the connection over, and copy both bodies ourselves | Chosen. Every message is written anew with framing of our own, and the connection goes back to `net/http` for the next request |

## What it gained and cost

| Measured on real routers | 0.3.1 | Now |
| --- | --- | --- |
| Uploads confirmed with bytes missing | 6 and 5 of 10 | 0 of 10 |
| Accepted uploads that were cut | 5 of 5 | 0 of 5 |
| Half-closed posts that got 502 | 10 of 10 | 0 of 10 |
| A router's memory under 250 endless headers | 980 MiB | 29 MiB |

It costs about 650 lines in `internal/access/relay`, less about 200 in the proxy. A program behind `--tell-reader header` gets a new connection for each
request. Speed was not measured.

`daemon.TestEveryWayInBehavesAsADirectConnection` plays 13 exchanges directly and by SOCKS, `CONNECT`, the HTTP proxy, a forward and the control socket,
each with and without the reader's header. The control socket is what `wick connect` and package `mesh` use. It leaves out `wick tun`, which needs root, and the gate.

It failed once on a busy machine, for a fault in the exchange. A client that sent a few bytes and reset right behind a 101 could be seen to break before the
connections were joined, and those bytes were dropped. `proxy.TestLastWordsRightBehindASwitchArrive` forces that order.
