# Each way in, beside a direct visit

**Problem.** [The ways in](parts-come-along.md#the-other-ways-in) had been timed with a public site, one size of page and no slot keys. A site is unlisted by default, and there the holder must also learn the reader's link.

## Method

    go test ./e2e -run '^$' -bench WaysIn -benchtime 1x

This joins 24 real routers in a ring of links with 10 Mbit/s, 22 ms and 0.05% loss. One serves a program, and each way reads it by a secret link of its own, so that its first page begins a visit.
Each run draws its size of page, from 10 to 120 KiB, and new guards, so its round trip differs. Every request has a new connection. The mirror makes a new copy of a folder of one file each time.

The direct visit is the kernel's TCP with BBR, on one line of 10 Mbit/s with a round trip of 0.7 s and no loss. It ran once, with a page of 60 KiB and without TLS. A short script, which is not in this repository, delayed its packets.

## Figures

These are round trips of an open connection. A page's own bytes take 0.1 to 0.2 of them. 5 MiB take 6.2 at a round trip of 0.7 s and 4.3 at 1.0 s, so the floor of a download is 7.2 and 5.3, and of an upload one more.

Each cell has a run before the changes below, and then two runs after them. Their round trips were 0.73 s; 1.02 and 1.03 s.

| Way | First page | Later page | Form | 5 MiB down | 5 MiB up |
| --- | --- | --- | --- | --- | --- |
| A direct visit | 4.45 | 1.72, on a kept connection | 2.01 | 13.6 | 13.6 |
| HTTP proxy | 1.53; 1.26, 1.38 | 1.44; 1.24, 1.19 | 1.97; 1.97, 2.00 | 9.47; 7.09, 7.48 | 10.95; 8.21, 8.88 |
| SOCKS5 | 1.47; 1.29, 1.22 | 1.33; 1.26, 1.10 | 1.97; 1.95, 1.93 | 8.32; 6.80, 6.78 | 9.60; 9.17, 8.99 |
| The same, with no page before |  | | 2.99; 2.92, 3.04 | |  |
| A forward | 1.41; 1.27, 1.21 | 1.32; 1.26, 1.06 | 1.98; 1.97, 1.93 | 8.35; 6.44, 7.98 | 9.71; 8.42, 8.51 |
| `mesh.Open` | 1.41; 1.27, 1.31 | 1.32; 1.36, 1.06 | 1.96; 1.95, 1.92 | 8.02; 7.47, 6.36 | 9.74; 8.19, 8.36 |
| `mesh.Dial` | 3.38; 2.20, 2.13 | 3.33; 2.21, 2.20 | 3.00; 1.96, 2.07 | 10.43; 7.19, 7.36 | 10.81; 8.31, 8.13 |
| `wick tun` | 3.28; 2.23, 2.14 | 3.40; 2.24, 2.15 | 2.97; 1.97, 2.08 | 10.22; 7.15, 7.40 | 9.96; 7.95, 7.88 |
| Chromium | 2.55; 2.41, 2.28 | 1.32; 1.27, 1.13 | 1.98; 2.04, 1.94 | 8.18; 6.29, 6.21 | 9.18; 7.85, 7.83 |
| Firefox | 2.70; 2.58, 2.50 | 1.33; 1.26, 1.07 | 2.06; 1.99, 1.95 | 8.02; 6.43, 6.51 | 9.34; 7.24, 8.28 |
| `wick mirror` | 2.66; 1.37, 1.11 | 2.41; 1.35, 1.15 | | 10.14; 7.40, 7.56 |  |

A direct visit moves 1.07 bytes for each byte of a body. Every way moved 1.04 to 1.05 for 5 MiB, and once 1.12. A page of 116 kB took 1.2 to 1.3, and one of 93 kB 1.5 to 1.7, since [filler](filler.md) rounds both up to 128 KiB.
The two runs after the changes counted 3.1 to 3.2 for 5 MiB, and 3.3 to 3.9 for a page, by every way alike. By inference their readers also relayed for the site, and so saw each byte three times, which their longer round trip fits. We did not check that.

A first run of the code before these changes, with a round trip of 0.69 s, ended at `wick tun`, since the benchmark looked up a link that is too long for DNS. Its pages and forms were within 0.25 of those above, and its 5 MiB took 9.4 to 11.9.

## The gaps, worst first

**`mesh.Dial` and `wick tun` took three round trips for everything.** Their programs write nothing until they are connected, so the hello had no request and no pass, and the holder's question for the pass took a trip of its own.

| Option | Verdict |
| --- | --- |
| Return before the handshake, as `mesh.Open` does | Not built. A program takes a connection to mean that the site is there |
| Let them use the visit's key | Not built. Only later connections would gain, and a page in a browser behind `wick tun` could time whether its reader had been at another site |
| **The first hello has [the common pass](common-pass.md), and no request** | Chosen. It saves one round trip on each connection. The holder hands the stream to no program before the real link has come |

Whoever has the common pass could already get that reply, with a `GET`. So the hello tells nobody more, and goes only to the ports that take the common pass: folders, and programs that speak HTTP.
A link that has the right secret, but that no holder knows, is now connected before it fails. That takes a holder on an old disk, or a forger who has had a whole link. The holder sends such a stream on unread,
and its later hellos wait for the question as before, so that a second holder can still take it.

**A new mirror took two round trips for its first list,** since `?first` passed for a credential. That one query is now known to be none, which saves one trip. A later run of the mirror sends its edition and a hash, and still takes two.

| What is left | Why it stays |
| --- | --- |
| A form with no page before it takes three | The same hello would save one. But the proxies' clients have written by then, so if the holder died within that trip, a forged link would fail at once, and not by silence. The audit's check **invited** forbids that. By arithmetic it would happen in a few of 100 runs |
| A program's first page in `wick browse` takes one more than by a proxy | It is [sent to an alias](aliases.md#which-sites), which keeps the link from the program. A folder's is not |
| A later page by `mesh.Dial` or `wick tun` takes two, on a new connection | So does any TCP connection. One that is kept takes one |
| 5 MiB take one to four round trips more than the floor | Not traced. In the slowest run, some links had lost up to 7% of their packets and took their rate for several times what it was. It is still quicker than the direct visit |

## A folder's pages in a browser

    go test ./e2e -run '^$' -bench 'Reading$' -benchtime 1x

Nothing was changed for these. [The set-up](parts-come-along.md#figures) is as before, on four cores. Each mesh had three visits in each of Chromium 156 and Firefox 153, and each visit two pages of text. Cells have the median, and the range.

| Round trip | Front page, 12 pictures | Later, 12 pictures | Later text |
| --- | --- | --- | --- |
| The aim | 1.8 | 1.6 | 1.2 |
| 0.69 s | 1.64 (1.54 to 2.03) | 1.71 (1.54 to 1.80) | 1.12 (1.08 to 1.20) |
| 1.07 s | 1.75 (1.62 to 1.85) | 1.44 (1.41 to 1.70) | 1.07 (1.06 to 1.21) |
| 0.88 s | 2.08 (2.01 to 2.11) | 1.83 (1.68 to 1.92) | 1.20 (1.08 to 1.39) |
| All | 1.77 (1.54 to 2.11) | 1.69 (1.41 to 1.92) | 1.11 (1.06 to 1.39) |
| Over the aim | 8 of 18 | 12 of 18 | 5 of 36 |

**The median meets the aim for a front page and for later text, and misses it for later pictures.** The third mesh missed both aims for pictures in every visit, on a machine whose other cores were busy. That was not traced.
The pictures' bytes take a fixed 0.26 s or more, so a mesh with a short round trip has the least room.

## A request that is late for its hello

`TestRealClientsGetAFrontPageInOneTrip` failed once on starved cores, for Chromium through SOCKS. Its router had counted no second trip for that, but a hello with no request. A hello waits 100 ms for one,
and a wait of 2 ms gave the same failure in two runs of two. The test now visits again, five times at most, if no request went with the hello. A second trip fails it at once, as a planted one did.

## A wrong guess

The browsers' first page took 2.6 round trips, where it had taken 1.2 and 1.7 at a public site. We suspected a field that kept the request out of the hello, but the router counted no second trip.
The browser's own timing showed a whole round trip before the fetch began, which was the redirect to the alias.
