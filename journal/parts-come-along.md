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

The rows without parts lack the gate's old checks too, with which later text took two round trips.
