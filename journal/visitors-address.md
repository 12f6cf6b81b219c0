# Where a visitor seems to come from

**Partly gone.** The comparison of a front page from two addresses has been removed. [The refusal](#no-visit-from-loopback-unasked) took its place.

## The problem

Visitors came from 127.77.x.y, so as not to look like localhost. That failed in two opposite ways. Apache's `Require local`
trusts all of 127.0.0.0/8, and its stock status page showed the machine's name and clock. And ngIRCd looked each address up at
the machine's resolver, which tells the provider that the house hosts a site, at a moment that the visitor picks.

| Source | nginx, `allow 127.0.0.1` | Apache, `Require local` | Look-ups for 3 visits to ngIRCd |
| --- | --- | --- | --- |
| 127.77.x.y | 403 | Open | 3 |
| 127.0.0.1 | Open, by its rule | Open, by its rule | 0 |
| The machine's real address | Not tried: a program may repeat it | | |
| Any other | Not tried: needs root to route | | |

## The choice

No address is safe for all, so it goes by the kind of program, which its ports tell before the first connection does any harm.
Servers that look names up and grant localhost nothing (IRC, FTP, rsync and a few more) get 127.0.0.1. All others keep
127.77.x.y, because the opposite mistake is worse: databases and web applications give exactly 127.0.0.1 their administration.
Mail servers do both, and are refused. The miss that remains is a server that looks names up on an unusual port, which needs `--from`.

## A route from root

Later, the Debian package was given a service with which visitors come from outside loopback.

| Option | Verdict |
| --- | --- |
| An address on `lo` | Tried. A UDP program that listens on all addresses then answers from the visitor's own address, and the answer is dropped (3 of 3). Programs that trust their machine's interfaces would also trust it |
| **A local route that answers from 127.0.0.1 or ::1** | Chosen. TCP and UDP work in both families, no interface lists it, and the router can tell it from a real address |
| A private range, or 100.64.0.0/10 | Programs trust those as the home network or a VPN. The ranges for documentation are left, though Python's `is_private` counts them in |
| A namespace for the program | Not built. wick does not start the program |

## No visit from loopback unasked

The routes helped only the package's users. Everybody else still gave visitors whatever a program keeps for 127.0.0.0/8.

| Option | Verdict |
| --- | --- |
| Compare the front page from two addresses | Removed. It misses a program that favours loopback at one path, and a machine with no second address |
| Refuse, and nothing more | Built once and undone, since each plain `wick serve` then failed, also for root |
| **Refuse, but let a router that may add the routes add them** | Chosen. Root and the package's users notice nothing. Others run `sudo wick visitors`, or insist |
| Let such a router also write `/etc/hosts` | Not built. Routes belong to the router's network namespace and end at a reboot. The file is the whole machine's, and lasts |

`wick visitors` speaks netlink itself, so the package no longer needs `iproute2`. Each address that can be used needs a line in `/etc/hosts`,
so visitors now have 7 addresses in each family in place of 63 and 255. A further one is taken only when the last has no port left.

Tests must neither need root nor change the routes of a machine on which they have it. They get 127.77.0.1 unasked by `program.SpareRoutes`, which only Go code or the linker can set.
It was first an environment variable, which [the released program would have obeyed too](bugs/environment-lifts-the-visitors-check.md).
The demo, the lab and the audit publish only their own programs, and insist as a member would.

One wrong guess: a test dropped `CAP_NET_ADMIN` from one thread, and the routes still appeared, because the tries of private pages dial from other goroutines.

## Private pages

| Option | Verdict |
| --- | --- |
| Filter requests by path | Means parsing every visitor's HTTP exactly as the server does |
| Try the pages when `serve` runs | Misses a server that starts later, or was published by 0.1 |
| Try them on every program | Sends HTTP to printers, logs and one-shot listeners |
| **Try them in `serve` on web ports, and in the router when a first answer names a stock web server** | Chosen. The answer is held back meanwhile, and a verdict lasts a minute |

The router also tries them when a `GET` is answered without a header, since Apache answers HTTP/0.9 so. The list of pages is
finite, and knows nothing of an application's own. Matching a page by its path's words refused a server that echoes its
requests, so each has a phrase of its own. `--insist` is for a page that the member has read and found harmless.

## Health

A connection to test a program shows in its log, and uses up a one-shot listener. On Linux one `sock_diag` request tells whether
a socket listens, and on which address. The router connects only if that finds nothing. Taking over needs no stored health: a
holder that cannot open the folder or reach the program refuses before reading, and the reader tries the next.

`localhost` is tried as 127.0.0.1 and then as ::1. On a busy test machine another program once had the same port on 127.0.0.1,
and got the visitors. `serve` now refuses when the two belong to different programs.

## Telling a program whose link was used

An address for each reader would leak through the look-ups above, and mean nothing on a Unix socket. Adding a header to raw bytes
can be forged with a second request on the connection. So `--tell-reader header` parses and rewrites each request. Both it and
the PROXY header are off by default, since they change what a program receives.

## The link in a request

A browser puts the site's link in `Host`, `Origin` and `Referer`. For an unlisted block that is the secret, so it went into the
web server's log. A program that stores its own address would also show one reader's link, or the main one, to the next reader.

| Option | Verdict |
| --- | --- |
| Warn, or ask for `--tell-reader header` | The default stays unsafe |
| Send every visit through `httputil.ReverseProxy`, as that flag does | Not built. It re-frames bodies, so two holders' bytes may differ, and it cannot pass a half-close or a protocol in which the server speaks first |
| Put a stand-in of the same length in requests, and turn it back everywhere in replies | Not built, though it was the first plan, since absolute links in pages would keep working. But a reader who posts `<img src="http://mine.wick/?STAND-IN">` would be sent each later reader's link |
| **Edit header lines only: the bare name goes in, and only the host of a redirect is turned back** | Chosen. It is the filter that already hid nicknames, and every other byte passes unchanged |

The first version replaced every secret link with this block's bare name, as `--tell-reader header` did. That made another
unlisted site's `Origin` look like the site's own. Each link now becomes its own bare name.

At first only three fields of a reply were turned back, and a login whose cookie named its host failed. Turning the name back in every field would
give a link to any site whose address has the name in its query. So each field that holds more than one address has its own pattern for hosts.

The price is that a page whose links are built from `Host` leads nowhere, so `--show-link` turns the editing off. TLS and HTTP/2
cannot be edited.
