# Fifty pictures at once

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

Its first page takes 0.2 to 0.75 s longer than a later one, and [misses the aim](../docs/performance/pictures.md) by up to 0.3 s. Against the mock, 0.15 to 0.4 s passed before the first request even left the browser. Five starts each:

| | Median, ms | Worst, ms |
| --- | --- | --- |
| **As chosen** | 2,350 | 2,700 |
| Content processes launched without delay | 2,400 | 2,650 |
| Firefox's compiled code and its lists of add-ons kept between starts | 2,217 | 2,333 |

The last gains 0.13 s once for each start. It would add 31 MB to what [is copied to and from the disk](browser-leaks.md#the-disk), and we left it out.
