# Later pages

**Partly gone:** the gate's checks, since [parts come along](parts-come-along.md).

## Which requests belong to one visit

A shortcut makes a site's next page quicker, and a visit key lets a cookie travel with the hello. So a page that embeds another site's picture could time whether its reader has just been there,
and that site could join the picture to a login. Browsers keep their own state apart for each embedding site, but tell a proxy nothing of it.

| Option | Verdict |
| --- | --- |
| `Sec-Fetch-Site` | Sent only to secure hosts, which is at most the one that the browser was started with |
| `Referer` | Works in Firefox. Chromium sends none, and [turning it on leaks links](browser-leaks.md#the-list-of-secure-hosts) |
| Take the site of the last opened page for the embedder | Not built. A page in the background would share the visit of the one in front |
| A cookie of the gate's own | Not built. Chromium's file of cookies is kept, and would list every link |
| **For Chromium, an extension of two rules that marks a site's requests to itself** | Chosen. Where it is not loaded, nothing without a cookie is shared |

With the extension, Chromium 156 never opened the link on its command line in 7 of about 35 starts. By way of a local file, as Firefox is started, it did so in 126 of 126, most of them with two or three browsers on a core.

None of these tells a frame from a window. So every page that is opened from outside its site begins a new visit, which replaces the last. A frame then finds nothing of the past.
What remains is that a site can join two of its pages that are open at once.

## Programs that have left

A program's close passed for a half-close, so its dial retried for 45 s, and after a reset for minutes. In a split, that was by inference a third of the retries and of the dials that waited for the heal.
Ending every unanswered dial soon after its program's end was not built, since `nc -N` and `wick connect` half-close and then wait. The router asks the kernel whether anybody still has the other socket. The gain was not measured alone.

## One round trip for a later page

In 0.4.0 a later text page took Chromium four round trips, or 2.76 s: two for the page, and two to learn that its style and logo were unchanged. With a web server standing in for the fixes,
keeping those for 60 s gave 1.43 s, keeping connections open the same, and both 0.77 s. A pool of idle streams was not built. Since a `GET` travels with its hello, a new stream is as quick, and no site's bytes can pass for the next answer.

`BenchmarkReading` gave these seconds, in three visits for each browser. Each build had a mesh of its own, so compare them by its round trip.
It joins 24 real routers in a ring of links with 10 Mbit/s, 22 ms and 0.05% loss, which shared four busy cores with the browsers. A page's prose was about 8 kB, and not the 25 that we had meant.

| Build | Round trip | Browser | First page, 12 pictures | Later text | Later, 12 pictures | Text after 65 s |
| --- | --- | --- | --- | --- | --- | --- |
| Early requests and visits alone | 0.97 to 1.03 | Chromium | 2.67 to 2.83 | 2.06 to 2.14 | 2.52 to 2.64 | 2.10 to 2.11 |
| | | Firefox | 3.62 to 3.90 | 3.03 to 3.27 | 3.52 to 3.55 | 3.08 to 3.23 |
| Also kept parts, the gate's checks and gzip | 0.78 to 0.84 | Chromium | 2.21 to 2.23 | 0.84 to 0.91 | 2.08 to 2.20 | 0.91 to 1.08 |
| | | Firefox | 2.87 to 3.03 | 0.83 to 0.92 | 2.08 to 2.22 | 0.95, 0.97, 1.72 |
| Also Firefox's setting, and small pictures as logos | 0.88 to 0.90 | Chromium | 2.55 to 2.86 | 0.95 to 1.03 | 2.45 to 2.80 | 1.04 to 1.12 |
| | | Firefox | 2.52 to 2.72 | 0.92 to 1.03 | 2.55 to 2.58 | 0.98 to 1.07 |

The last mesh shared its cores with other tests. Its first page is 0.5 s or more above two round trips and its own bytes. Some of that is [filler](filler.md), and the rest was not traced.
In three meshes with round trips of 0.95, 1.03 and 1.3 s, a running browser showed 50 pictures of 20 KiB in 3.5 to 4.0, 3.9 to 4.3 and 4.4 to 5.0 s, about as a plain client did.
Those bursts put 1.88 MB on a link, and the first of each mesh 2.0 to 3.6 MB, where [0.3 put 1.23](pictures.md) and needed about 3 s.

We had not expected Firefox's third round trip. Over HTTP/1 it asks for no picture while a style is on its way, and one setting turns that off.

Keeping parts for a minute helps only a reader who turns the page within it. These were weighed for the others.

| Option | Verdict |
| --- | --- |
| A longer time, or `stale-while-revalidate` | Not built. An edited style would show late |
| The page's answer names the site's edition | Not built. It tells readers when any file changes, and the edition may lag behind the disk |
| The holder parses the page, and vouches for its parts | Not built. A crowded holder would read several files for each page |
| **The gate asks about the likely parts along with the page** | Chosen. It costs up to 12 small requests, and gives a part up after two pages without it |

The gate first took a visit's first pictures for its logos. But they arrive in any order, and Firefox's 1.72 s is probably a logo that was missed. Small pictures now count too.

## Compression

Browsers offer only gzip and deflate to a site without TLS. On 50 KiB of this journal, in one run on busy cores:

| Library | Bytes at level 1, 5 and 9 | Milliseconds |
| --- | --- | --- |
| Go's own | 21,991; 19,140; 19,095 | 1.5; 3.9; 4.4 |
| **`klauspost/compress`**, at its default of 5 | 21,602; 19,632; 18,934 | 0.8; 1.7; 5.0 |

Its version is also fixed by ours, so two holders give the same bytes whichever Go built them. Compressing while sending was not built: the answer would have no stated length for queues and filler, and no digest.
Ranges of the compressed text were not built, since `curl --compressed -C -` could not use them. So a takeover asks for such a text whole, and compares what it has.

With and without `curl --compressed`, in turn, between two of 100 real routers whose path carried 3.5 Mbit/s and took 1.1 s:

| | Plain, seconds | In gzip |
| --- | --- | --- |
| 50 KiB, nine times | 1.23 to 1.40 | 1.16 to 1.30 |
| 1 MiB | 3.77, 3.80, 3.79 | 2.50, 2.32, 3.00 |
| 100 pages of 50 KiB at once | 16.3, 17.1, 16.7 | 8.3, 8.0, 8.6 |

## The other ways in

These are seconds on the same path: the range of three fetches of 50 KiB, and one of 10 MiB.

| Way | 50 KiB | In TLS | 10 MiB | In TLS |
| --- | --- | --- | --- | --- |
| SOCKS | 1.23 to 1.32 | 2.31 to 2.46 | 24.7 | 25.9 |
| The HTTP proxy | 1.24 to 1.25 | | 25.0 | |
| A forward | 1.27 to 1.34 | | 24.9 | |
| `wick connect`, until the page | 1.22 to 1.28 | | | |
| The same, until its receipt | 2.11 to 2.14 | | 24.7 | |
| `mesh.Open` | 1.24 to 1.28 | 2.31 to 2.34 | 25.0 | 25.7 |
| `mesh.Dial` | 2.33 to 2.52 | | 25.7 | |
| `wick tun` | 2.32 to 2.35 | 3.37 to 3.45 | 26.1 | 27.4 |

The worst gap was that all which used the control socket waited for the handshake before its first byte. `wick connect` no longer does, and `mesh.Open` is new. `mesh.Dial` and `wick tun` still wait,
since their programs take a connection to mean that the site is there.

On a path of 0.48 s, `ssh` ran a command in 4.0 to 4.1 s by `wick connect`, 4.1 to 4.3 by a forward and 4.5 to 4.6 by `wick tun`, and a small `git clone` took 4.5 to 4.6 s. Those are ssh's own round trips:
with `ControlPersist`, later ones took 1.2 to 1.3 and 1.7 to 1.8 s. There 10 MiB took 9.8 s as a download, 10.7 as an upload, 14.2 by git and 17.3 by scp. A small `curl -T` took three round trips, since it waits for `100 Continue`.
