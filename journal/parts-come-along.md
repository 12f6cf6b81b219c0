# A page's parts come along

**Problem.** A browser learns of a page's style and pictures only from the page, and then pays for a second fetch. With a round trip of 1.07 s,
a page with 12 pictures took 4.5 round trips, since each fetch also had a handshake. [The gate's checks](later-pages.md) saved that only for parts that the browser already had.

**The floor** is one round trip, and the bytes. The page, its logo and 12 pictures of 20 KiB fill 320 KiB, which takes 0.26 s on links of 10 Mbit/s.

## Options

| Option | Verdict |
| --- | --- |
| The gate reads the page and asks for its parts | Not built. It gains only the browser's own few milliseconds |
| A second request beside the page's, for its parts | A prototype had this. Every page then costs two hellos and two fillers, at a program too. The two may reach different holders, so the gate must compare tags. And the second is no fixed `GET /`, so it would wait for its handshake at a front page |
| HTTP/2 push, or `103 Early Hints` | Not built. Browsers have dropped the first, and the second still costs the round trip |
| **One request, whose answer is a parcel of the page and its parts** | Chosen. A program ignores the field that asks for it |

A parcel is queued as one transfer of its whole size, so on a full line its page has the rank of 400 KiB and not of 20. A page over 128 KiB, as sent, comes alone.
One filler now covers all, so a relay sees one size in steps of 64 KiB where it saw fourteen. A crowded holder sends parcels too: they have fewer bytes than the same parts one by one.

## What comes

The holder asks its own handler for each part as a visitor would, so hidden and held-back files stay out. It gives that 100 ms, and keeps no list, whose speed would show what others have read.
Lazy pictures, `srcset`, icons and all that a style names come only as 304, and only if the request has their mark. The Rust book's styles name 479 KiB, which a browser mostly leaves alone.

The marks are eight letters of each tag that this visit has been given. They say which pages came before, so they travel only under a visit key, and the gate forgets them before that lapses.

## Never older than its page

Parts are read after their page. The gate cannot tell which page a request belongs to, so it gives a part once, within 10 s, and only until the next page's answer.
Of two pages that overlap, either may have been read later, so the one that ends second uses no parts, and the first loses those it has not taken.
A part answers only the site's own requests, or another site could time a visit. A Chromium without the extension shows none as such, so the gate stops asking after four pages.

## Figures

`go test ./e2e -run '^$' -bench 'Reading$' -benchtime 1x` joins 24 real routers in a ring of links with 10 Mbit/s, 22 ms and 0.05% loss. They shared three cores with Chromium or Firefox.
Times are in round trips of an open connection, from the click to the load event. Each cell has the least and the greatest of two visits in each browser. Rows with and without parts took turns in one mesh.

| Hello | Parts | Round trip | First page, 12 pictures | Later, 12 pictures | Later text |
| --- | --- | --- | --- | --- | --- |
| Without a request | Asked for | 1.07 s | 4.50 to 4.75 | 4.41 to 4.59 | 3.99 to 4.18 |
| Without a request | Come along | 1.07 s | 2.49 to 2.69 | 2.55 to 2.68 | 2.05 to 2.32 |
| With a request | Asked for | 0.68 s | 2.89 and 3.03 | 2.80 and 2.88 | 2.16 to 2.37 |
| With a request | Come along | 0.68 s | 1.82 to 2.00 | 1.73 to 1.88 | 1.21 to 1.35 |

The rows without parts lack the gate's old checks too, with which later text took two round trips.

In the last two rows the first page is a front page, and the row without parts has one visit in each browser. The aims were 1.8, 1.6 and 1.2 round trips.
Visit keys at first gained Chromium nothing, since [its requests were kept out of their visit](bugs/browsers-visit-is-kept-apart.md): later text still took 2.1 to 2.2 round trips.

**What is left is not in the gate.** A plain client had a parcel's head after 1.00 round trips, and its 267 kB only 0.57 to 0.75 s later, where the links' rate allows 0.28.
The last 50 to 130 ms held the filler, so a parcel now ends in zeros and no part waits for that.
In a further mesh of 0.72 s, on a busy machine, three visits in each browser then took 1.94 to 2.21 for the front page, and once 3.81, which was not traced.
A later page took 1.52 to 2.15 and later text 1.14 to 1.30. Meshes differ by more than the zeros can gain, so this does not show that gain.

## The other ways in

`go test ./e2e -run '^$' -bench WaysIn -benchtime 1x` ran once on the same ring, with a public program and a round trip of 1.30 s. These are round trips, each on a new connection.
A direct visit takes two for a page or a form, and one on a connection that is open. Every way moved 1.04 to 1.06 bytes for each of 5 MiB, and 1.5 to 1.8 for each of 50 KiB, which is filler and the links' own traffic.

| Way | First page | Later page | Form | 5 MiB down | 5 MiB up |
| --- | --- | --- | --- | --- | --- |
| HTTP proxy | 2.07 | 1.14 | 1.97 | 6.12 | 6.59 |
| SOCKS5, in the same visit | 1.10 | 1.10 | 1.97 | 5.55 | 6.50 |
| A forward | 2.09 | 1.08 | 2.00 | 6.34 | 6.24 |
| `mesh.Open` | 2.02 | 1.07 | 1.97 | 6.32 | 7.01 |
| `mesh.Dial` | 2.20 | 2.13 | 2.06 | 7.33 | 7.08 |
| `wick tun` | 2.17 | 2.19 | 2.14 | 7.16 | 7.24 |
| Chromium, from a front page | 1.24 | 1.12 | 1.98 | 6.73 | 6.76 |
| Firefox, likewise | 1.73 | 1.15 | 1.98 | 5.95 | 7.76 |
| `wick mirror`, by secret links | 3.14 | 3.01 | | 9.36 | |

The worst gap was the mirror's. Under a secret link a handshake alone takes two round trips, since the holder asks for the pass. The mirror and the home page's news now send their request with that, and a mirror's page then took 2.46 and 2.79.
A second run, with a secret link, showed 2.93 to 3.00 for every form, [even within a visit](bugs/form-leaves-its-visit.md). Outside a visit a form still takes three there, as does all by `mesh.Dial`. A hello with the common pass and no request would save one.

| Not built | Why |
| --- | --- |
| The proxy keeps a stream for the next request | A `GET` takes one round trip without it. A form would save one, but would fail whenever the program closes that idle connection meanwhile, and wait for a dead holder while another is up. It cannot be sent again |
| A click on the home page joins the visit that fetched the news | The gate cannot tell that click from a hostile page's frame, which could then time which sites the reader follows. Only Chromium's extension could mark it, and a link through the home page's secret address would give that away when copied |
