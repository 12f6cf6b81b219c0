# Beside Tor

## With slot keys, in 0.7

**With the defaults, a first page is 2.6 times as quick as Tor's on near links, and 4.1 times on far ones.** The aim was twice. Tor is still ahead on a later page, by 0.16 and 0.10 s at the median, unless its client waits for the SOCKS reply.

Times are in seconds, as the median, the slowest 1% and the slowest of all. *Near* links take a median of 14 ms one way, and *far* ones 53 ms. A fetch *fails* if it is not done in 60 s.

| Fetch | wick, near | Tor, near | wick, far | Tor, far |
| --- | --- | --- | --- | --- |
| 50 KiB, first page | 0.50; 0.66; 0.81 | 1.33; 3.30; 3.50 | 0.96; 1.55; 1.74 | 3.98; 5.88; 6.10 |
| 50 KiB, later page, as Tor Browser asks | 0.47; 0.62; 0.75 | 0.31; 0.60; 0.79 | 0.91; 1.54; 1.68 | 0.81; 1.29; 1.53 |
| The same, as curl asks | As above | 0.54; 0.91; 1.12 | As above | 1.51; 2.47; 2.81 |
| 1 MiB, first | 1.5; 4.3; 4.5 | 3.0; 7.2; 13.4 | 2.1; 5.4; 5.6 | 8.1; 11.3; 11.3 |
| 1 MiB, later | 1.4; 4.2; 4.2 | 1.4; 4.3; 4.3 | 2.0; 5.3; 5.5 | 2.7; 4.6; 5.0 |
| **While routers fail:** 50 KiB, first page | 0.52; 1.46; 7.0 | 1.40; failed | 0.97; 2.41; 15.4 | 4.50; failed |
| Of those, failed | 0 of 447 | 4 of 156 | 0 of 442 | 4 of 114 |
| 50 KiB, later page | 0.47; 1.09; 15.3 | 0.31; failed | 0.92; 5.09; 9.7 | 0.84; 24.3; failed |
| Of those, failed | 0 of 371 | 3 of 152 | 0 of 299 | 1 of 110 |
| 1 MiB, first | 1.5; 6.8; 17.9 | 3.4; failed | 2.3; 5.4; 7.1 | 8.7; failed |
| Of those, failed | 0 of 223 | 8 of 156 | 0 of 233 | 6 of 114 |

Each column is one run. The rows without failures have 107 to 347 fetches a cell, and none failed, so the slowest 1% is only a few fetches. No byte was wrong.
The two slowest pages of wick's near run were of a site whose router had restarted 6 and 14 s before. The far run's were not traced.

A first page now takes hardly longer than a later one, since both take one round trip. What separates wick from Tor's later page is still the length of the path.

### Method

Tor's side is as [below](#method-1), with 0.4.9.11, 5 minutes without failures and 8 with them. Its two networks shared two cores. wick had 100 real routers under `wick-lab run`, each with an unlisted site, and readers drawn at random through SOCKS.
A reader asked its site again with a chance of 40%, after about 5 s, or 10 s for 1 MiB. First fetches by a reader that had asked the same site in the last six minutes are left out.
On both sides, routers were killed or frozen for 5 to 90 s, at five times the rate of `lanternwick-steady`.

wick's figures without failures are from its ninth to eleventh minute. Its first two minutes gave medians of 0.49 and 0.96 s for a first page.
The near run was of 515fed4b with [the changes to the ways in](ways-in.md), on two cores, which the lab called saturated. The far run was of 13d7e39d, on four.

- In Tor's favour, its relays were idle and had 1 Gbit/s, and its readers and sites never failed. Its later pages followed only a first page that had arrived.
- In wick's favour, the mesh was small, and too young for [tolls](tolls.md). [At 9,000 routers](../docs/performance.md) a page takes over twice as long as in the near column, which is about Tor's first page there. Fetches from or to a dead router are not counted.
- The death of a site's first hop was not compared again, and what each system hides was not compared at all.

## With shortcuts

Tor was ahead on later pages, and shortcuts were to close that gap. [They close little of it](figures/0.5-and-0.6.md). Among 100 routers a second page took 0.47 s for a first one's 0.49 on near links, and 0.93 for 1.03 on far ones.

For one pair of routers on near links, 100 bytes took 0.48 s and 50 KiB 0.55 s. So nearly all of the time is the path. By those links' mean delay it has about 13 of them, where Tor's circuit has 7.
What is left to cut is the two legs, which hide the reader and the owner, or the rule that only friends see a router's address. Neither was tried.

A form's `POST` takes wick two round trips on a new connection, since it must not be repeated. Tor's kept circuit should need one, which was not measured. Failures were not compared again.
The first near Tor network gave up before a fetch, when one of its services had not published; the figures are of the second. Both far runs shared their four cores for part of the time.

Times are in seconds, as the median and the slowest tenth. *Near* links take a median of 14 ms one way, and *far* ones 53 ms. The clear winner is in bold.

| Fetch | wick, near | Tor, near | wick, far | Tor, far |
| --- | --- | --- | --- | --- |
| 50 KiB, first visit | **0.49, 0.60** | 1.41, 1.90 | **1.03, 1.21** | 4.33, 5.42 |
| 50 KiB, second page, as Tor Browser asks | 0.47, 0.55 | **0.31, 0.44** | 0.93, 1.13 | 0.86, 1.15 |
| The same after waiting for the SOCKS reply, as curl does | **0.47, 0.55** | 0.57, 0.76 | **0.93, 1.13** | 1.59, 2.16 |
| 1 MiB, first visit | **1.5, 2.4** | 3.2, 4.1 | **2.2, 3.6** | 8.2, 10.4 |
| 1 MiB, second fetch | 1.5, 2.2 | 1.5, 2.0 | 2.1, 3.8 | 2.6, 3.5 |

Both need one round trip for a later page. wick's is longer, because it goes from friend to friend, where any two Tor relays connect directly.

### Method

wick had 100 real routers under `wick-lab run`. Tor 0.4.9.11 had a private network of 3 authorities and 30 relays, with a public consensus's parameters. Both ran on four cores of a busy AMD EPYC machine,
with delay, jitter and loss drawn from the links of `lanternwick-steady`. On each, 12 readers fetched bodies that do not compress from 12 sites, through SOCKS and on new connections.
wick replies to SOCKS at once, so its two rows for a second page are one measurement. Each cell is one run of 84 to 147 fetches, and none failed. The programs that drove them are not in this repository.

In Tor's favour, its relays were idle and had 1 Gbit/s, while wick's routers had home lines, and its links had no TCP slow start.
In wick's favour, the mesh was small: at 9,000 routers a page takes about twice as long.

## The earlier comparison, as 0.4.0 described it

**Tor is ahead once a reader is on a site.** A second page takes wick 1.2 to 1.5 times as long, and a second page with images up to 1.1 times.
wick is ahead on a first visit and after a failure. This compares speed alone, and not what each hides.

Times are in seconds, as the median and the slowest tenth. *Near* links take a median of 14 ms one way, and *far* ones 53 ms. The clear winner is in bold.

| Fetch | wick, near | Tor, near | wick, far | Tor, far |
| --- | --- | --- | --- | --- |
| 50 KiB, first visit | **0.48, 0.55** | 1.34, 1.81 | **0.99, 1.21** | 4.06, 5.06 |
| 50 KiB, second page | 0.48, 0.55 | **0.31, 0.42** | 0.97, 1.17 | **0.82, 1.04** |
| The same, on a connection kept alive | 0.48, 0.54 | **0.38, 0.48** | 0.94, 1.10 | 0.89, 1.12 |
| A page with 50 images, first visit | 4.6, 5.2 | 5.3, 7.0 | **9.2, 10.4** | 12.6, 15.9 |
| A second such page | 4.5, 5.0 | 4.1, 5.1 | 9.0, 10.2 | 8.9, 11.6 |
| 1 MiB, first visit | **1.4, 2.1** | 3.0, 4.2 | **2.0, 2.7** | 7.5, 10.2 |
| 1 MiB, second fetch | 1.4, 2.0 | 1.4, 1.9 | 2.1, 2.8 | 2.4, 3.5 |
| 50 KiB, first visit, while routers fail | **0.62, 0.76** | 1.35, 41 | **1.13, 1.52** | 3.97, 21 |
| Of those, not done in 60 s | 0 of 996 | 5 of 125 | 0 of 1,007 | 5 of 88 |

The other rows have 67 to 146 fetches a cell, and none failed. When the link to a site's first hop died silently, no wick reader waited over 2.2 s (near) or 3.6 s (far).
Of 12 Tor sites, 5 (near) and 3 (far) stayed out of reach for all 4 minutes, and the others first answered within 22 s.

### Method

These figures are of an earlier release of wick, which needed one round trip less on a new connection, and loaded six images at a time; `wick browse` now asks for all at once. Both ran on one busy machine with 32 AMD EPYC cores and a load of 30 to 250 (briefly 540 during wick's failures), with delay, jitter and loss drawn from the links of `lanternwick-steady`.
wick had 100 routers under `wick-lab run`. Tor 0.4.9.11 had a private network of 3 authorities and 30 relays, with a public consensus's parameters.
On each, 12 readers fetched from 12 sites through SOCKS, and sent requests without waiting for its reply, as Tor Browser does. Images were 20 KiB each, over
six connections kept alive. Routers were killed or frozen for 5 to 90 s, at five times that workload's rate. Each cell is one run;
wick's medians were up to 30% higher in runs of slightly earlier builds. The program that drove them is not in this repository.

- In Tor's favour, its relays were idle and had 1 Gbit/s, while wick's routers had home lines. Its links had no TCP slow start. A client that waits for the
  SOCKS reply, as curl does, needs 0.54 and 1.54 s for Tor's second page, and no longer than before for wick's.
- In wick's favour, the mesh was small: at 9,000 routers a page takes about twice as long. wick can also route around slow links.
  Tor's relays failed as often as home routers, and its link stayed dead, while each of a wick site's three links died in turn for 35 s.
  Fetches from or to a dead wick router are not counted; Tor's readers and sites never failed.
