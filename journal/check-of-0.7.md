# An independent check of 0.7

A model that had written none of the code listed [the promises](../docs/promises.md), recorded what clients of real routers sent and got, and judged each record against them. Its scripts are not part of the project.

**No run lost a file, gave a wrong byte, went back to an older version, or brought a request twice.** Two bugs were found beside the records: [a blank page](bugs/away-page-replays-an-old-header.md), which is fixed, and [a false crowd](bugs/vanished-readers-count-as-a-crowd.md).

## Method

Between 16 and 24 routers shared two cores, on links of 20 to 100 Mbit/s and 4 to 35 ms. They waited 1.1 to 5.4 times as long for a processor as they ran, so times prove little. A few readers, sites and files were far busier than the rest, and the load came in peaks.

- **Programs.** Eight sites, five with two routers, took pages, downloads, forms and raw streams. Each program noted what it saw. Routers were killed, paused, starved, cut off, rekeyed, and restarted with old or empty disks.
- **Folders.** Six sites had up to two second routers, and some a depot. Their files were edited throughout, and every answer, range and part of a parcel was matched to its version. The mesh also split, three fifths of it left for a night, copies were put back or emptied, and guards' pieces were damaged.

A stutter is 50 ms of running in every 2 s, and a narrow line has 0.3 Mbit/s. Sleep is a pause of 45 to 90 s. The checkers noticed all 29 faults that were planted in records.

Build A is 09fd872a and B is 4cc0e22a. C is 335793f5 with slot keys on. [A second check](second-check-of-0.7.md) has the later commits.

| Load, and its faults | Build | Seed | Requests | Faults | What the checker objected to |
| --- | --- | --- | --- | --- | --- |
| Programs | A | 318081 | 8,985 | 58 | 59 requests on a connection that `--tell-reader header` had closed after a body. Later clients heed `Connection: close` |
| Programs | B | 318081 | 9,372 | 36 | One wait of 54 s [behind a large upload](bugs/feeds-are-not-taken-over.md). One `GET` broke 22 s after it began, at a rekey |
| Programs, rekeys only | B | 770301 | 4,755 | 29 | One of 88 takeovers broke, after 11 s. The promise allows both breaks, and neither was traced |
| Programs | C | 770302 | 6,484 | 43 | Nothing |
| Programs, sleep and ailments together | A | 770201 | 6,119 | 35 | 139 waits over 30 s, and 136 failures. In 74 of those, both of the site's routers slept. Nearly all the rest began or ended beside a router that ailed, and [were traced later](second-check-of-0.7.md#ailments-together) |
| Programs, one of those at a time | A | 770202 | 8,085 | 7 | 72 waits and 34 failures, all at a narrowed router's own site or readers |
| Folders | A | 770101 | 3,129 | 37 | The client misread chunked errors, and judged no broken transfer. Nothing else |
| Folders, splits and old disks | A | 770102 | 3,089 | 46 | A file that was deleted while its router was off and put back stayed in doubt, as the manual says. Both routers said "in step" meanwhile, and the first named the file |
| Folders, damaged depots | A | 770103 | 3,654 | 47 | A first router said "in step" 3 s after its second had been killed |
| Folders, splits and old copies | B | 770104 | 3,770 | 54 | Nothing |
| Folders, first routers only | B | 770105 | 4,299 | 16 | Nothing. Second routers answered all 485 requests that they owed |
| Folders, all kinds | C | 770106 | 3,565 | 63 | Void: five paused routers got SIGHUP when the shell that had started the run ended |
| The same again | C | 770106 | 3,544 | 41 | One page broke off when a second router was killed 4 s after an edit of that file |

## What was covered

| How far | Promises |
| --- | --- |
| Judged in the records | Only current holders answer. Answers are intact and whole, and arrive once. Takeovers, revoked links, and the secrecy of links from programs. Folders are live and never go back, also across splits. Copies and mirrors are complete. "Long away" is true, in 23 notices |
| In part | Answers within 30 s, on crowded cores. Saved claims, which were only looked up afterwards. Memory, over minutes. Sleep, without a real suspend. Arbiters, without days of history. Inboxes, history, keys, backups and browsers, by the fault scripts alone |
| Not at all | What observers learn, hostile members, replays of recordings, wrong clocks, power cuts, upgrades from 0.6.0, large meshes, and systems other than Linux |

## Uplinks

A router's line went from 1 to 16 Mbit/s and from 20 to 0.5, and back, with and without a restart. All 15 downloads were right, and none fell behind after a change. They used 23 to 45% of the line, and 25 to 30% with 0.6.0, since among five routers each byte crossed it two or three times.

## Friends who are not allowed

[An experiment](late-pace.md) had shown pages leaving by a friend outside `first_hop_friends`. In virtual time, on 60 fresh meshes, 27 of 1,038 pages did so. Each had first come back into the owner's router, which is [a listed bug](bugs/guard-sends-pages-back-through-owner.md), and none started there.
In seven meshes a page took over 30 s when the owner restarted with one allowed friend dead and the other on 500 kbit/s. The four that were timed took 30.3 to 30.4 s.
Among 14 real routers, seven files of 4 MB went to a second router, and at most 2 kB left by any other friend meanwhile. What a second router itself sends to other holders was not tried.

## Fault scripts

With build A, 180 of 193 scripts passed. None of the 13 failures was a new fault of the product.

| Scripts | Why they failed |
| --- | --- |
| 2 | The listed bugs [full-follower-waits-for-consent](bugs/full-follower-waits-for-consent.md) and [new-address-stalls-chromium](bugs/new-address-stalls-chromium.md) |
| 4 | Features that were not built yet. They pass with build C |
| 6 | A documented change broke the set-up: the reader's secret field in two, links of 66 letters, `--all-guards`, the stored formats, and visits that keep to one holder. Mended copies pass, though [four were too weak](second-check-of-0.7.md#fault-scripts) |
| 1 | curl drops an empty query. A mended copy passes |

With build C, the two listed bugs failed again. So did a download beside delay spikes, which took 1.12 times as long as by TCP where 1.1 is allowed. Its cores were overloaded, and it was not repeated.
