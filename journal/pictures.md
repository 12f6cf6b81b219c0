# Fifty pictures at once

**Partly gone:** [nothing travels by HTTP/2](greeter.md) now.

**Problem.** A browser asks a host for six things at a time, and here each takes a round trip of a second. A model gave 9.1 s for a page with 50 pictures. With real routers, 0.2 took
7.9 to 10.0 s in Chromium, in three meshes whose page alone took 0.8 to 1.05 s. Firefox showed no pictures at all: on a secure page it asked for them by https. The aim was 3.5 s, with nothing more told to the site.

**The floor** is the page (1.0 s), one more round trip (0.9 s) and a megabyte at 10 Mbit/s (0.9 s). A plain client that asks for all at once took 3.0 s. So the mesh needed no change.

## Chromium

These are against a mock proxy that answers everything after 1 s, so 2.0 s is the floor.

| Option | Seconds | Requests at once |
| --- | --- | --- |
| An HTTP/1 proxy, as in 0.2 | 10.1 | 6 |
| An HTTP/2 proxy | 10.2 | 6 |
| The same, with `RendererSideResourceScheduler` | 10.1 | 6 |
| **An HTTP/2 proxy that has the site's own name and port** | **2.1** | **50** |

We expected HTTP/2 to be enough. But Chromium has a second limit, in its scheduler: six pictures for each host, unless that host and port are known to speak HTTP/2. It notes that fact under the
proxy's name. So a proxy script names each site as its own proxy, and a rule for names leads them all to the gate. Sites still hear HTTP/1.1, with the same fields.

This rests on how Chromium keeps that note. If that changes, pictures are slow again and nothing leaks, and `TestRealBrowsersKeepToTheMesh` fails.
It has three costs. The first we found late: Chromium ends every HTTP/2 connection when the machine's address changes, even one on loopback. An answer that was
under way failed, where in 0.2 it went on. Sending only pictures by HTTP/2 would mend that, but took 3.3 s against the mock, since the first ones are asked for before the note is made.
So files whose ending is not that of a page or its parts go by HTTP/1, and `TestADownloadOutlastsAChangeOfAddress` holds them to that. Pages, pictures and downloads with no ending still break.
A proxy script is not asked about loopback, so now only the rule for names keeps pages from the reader's own ports; the same test tries them. And Chromium asks for a
proxy's password once for each name, so with a password the gate has one name and pictures stay slow. Remembering the password in the gate would have let the machine's other users in.

| Not built | Why |
| --- | --- |
| The proxy reads the page and fetches its pictures ahead | It would ask for pictures that the browser has cached or never shows, and must guess their cookies. That tells the site more |
| The proxy adds `fetchpriority` or preload links | It must unpack and change pages, and misses pictures in styles |
| Show every site as https | Every copied address is wrong, as [before](browser.md#secure-contexts) |

## Firefox

Two settings are enough: 100 connections to a proxy, and no pacing of requests. Against the mock it took 10.6 to 10.8 s before, and 2.4 to 2.7 s after.

Its first page takes 0.2 to 0.75 s longer than a later one, and [misses the aim](../docs/performance.md) by up to 0.3 s. Against the mock, 0.15 to 0.4 s passed before the first request even left the browser. Five starts each:

| | Median, ms | Worst, ms |
| --- | --- | --- |
| **As chosen** | 2,350 | 2,700 |
| Content processes launched without delay | 2,400 | 2,650 |
| Firefox's compiled code and its lists of add-ons kept between starts | 2,217 | 2,333 |

The last gains 0.13 s once for each start. It would add 31 MB to what [is copied to and from the disk](browser-leaks.md#the-disk), and we left it out.

## With real routers, in 0.3

`wick browse` asks for all of a page's pictures at once. So the *floor* for a whole page is two round trips, one for the page and one for its pictures,
plus the time that the bytes need on the narrowest link. The aim is 3.5 s for a page of 50 KiB with 50 pictures of 20 KiB, where the page alone takes a second, as it does in Lanternwick.

Those are 1.23 MB on the wire, or a second on the links of 10 Mbit/s that these meshes have. Each row is one mesh. Each cell has the least and the greatest of three loads,
in seconds from the request until the browser had shown every picture. A *first* page is the one that the browser is started with.

| The page alone | Floor | Chromium, first | Chromium, running | Firefox, first | Firefox, running |
| --- | --- | --- | --- | --- | --- |
| 0.81 to 0.84 | 2.4 | 2.93 to 3.18 | 2.62 to 2.94 | 2.95 to 3.27 | 2.70 to 2.90 |
| 0.93 to 0.95 | 2.6 | 3.09 to 3.29 | 2.92 to 3.05 | 3.25 to 3.35 | 2.92 to 3.15 |
| 0.98 to 1.06 | 2.8 | 3.22 to 3.34 | 3.05 to 3.06 | 3.20 to 3.42 | 3.03 to 3.08 |
| 1.00 to 1.05 | 2.8 | 4.00 to 4.09 | 3.81 to 3.90 | 4.12 to 4.70 | 3.78 to 3.83 |
| 1.10 to 1.15 | 3.0 | 3.25 to 3.57 | 3.26 to 3.30 | 3.38 to 4.00 | 3.30 to 3.40 |
| 1.17 to 1.29 | 3.1 | 3.69 to 4.00 | 3.41 to 3.61 | 3.83 to 4.12 | 3.52 to 3.62 |
| 1.35 to 1.38 | 3.4 | 3.91 to 5.65 | 3.70 to 4.03 | 3.93 to 4.38 | 3.83 to 3.98 |
| 1.74 to 1.80 | 4.2 | 4.75 to 5.57 | 4.59 to 5.04 | 5.02 to 6.07 | 4.68 to 5.27 |

A running browser is usually 0.3 to 0.5 s above the floor, and one that is starting 0.2 to 0.4 s more. The aim is met in two of the three meshes with Lanternwick's round trip.
In the third, a plain client needed 3.7 s too, so the mesh was the limit there and not the browser. Where a page alone takes 1.4 s, the floor itself leaves no room.

Other pages and lines took these times in a running browser:

| Pictures | Links | The page alone | Floor | Chromium | Firefox |
| --- | --- | --- | --- | --- | --- |
| 50 of 20 KiB | 50 Mbit/s | 0.95 to 1.00 | 2.0 | 2.32 to 2.44 | 2.30 to 2.40 |
| 50 of 20 KiB | 4 Mbit/s | 1.10 to 1.28 | 4.3 | 4.45 to 4.61 | 4.52 to 4.68 |
| 200 of 5 KiB | 10 Mbit/s | 1.16 to 1.25 | 3.3 | 4.52 to 4.61 | 4.95 to 5.03 |

**The first burst over links that have carried nothing yet is slower.** A plain client makes that burst in these runs, before any browser. It took up to 1.5 s longer than later ones at
10 Mbit/s, and 5 s longer at 4 Mbit/s, and routers sent up to 2.8 MB for it.

If the proxy has a password, Chromium asks for six pictures at a time.

### Method

    go test ./e2e -run '^$' -bench PageWithPictures -benchtime 1x -picture-ms 20

This joins 24 real routers in a ring, with 0.05% loss on each link, and runs Chromium 156 and Firefox 153 without a window. The flags `-pictures`, `-picture-kib`,
`-picture-mbit` and `-picture-ms` vary it, and the tables have links of 19 to 26 ms. Each run draws new guards and heralds, so its round trip differs.
The floor in the tables uses the bytes of a later burst. Routers and browser shared three cores of a busy AMD EPYC virtual machine.
