# Shelves: serving a crowd from a home line

**Problem.** Every byte of a site crossed one leg, so a site on 10 Mbit/s served about 16 pages a second. [Wider legs](crowded-sites.md) name more owners.

## Where to keep the bytes

A static model of 9,000 routers gave the rate at which 99% of readers meet no nearly full link, for the median of 100 sites.

| Pieces at | Pages a second | Verdict |
| --- | --- | --- |
| The guard | 160 | Its friends are narrow |
| 8 heralds | 380 | Too few |
| 128 heralds | 1,550 | Hellos then fill the leg. Answers must return by a herald, which splices pieces in. The block needs 120 more tethers and a signed list of them, and must close its shortcuts |
| All entries | 1,550 | Each starts cold, and knows its reader |
| **Any door, from which the reader fetches** | Not modelled | One more round trip, between the reader and that door |

We had planned the third, and built the last. It changes no splice, tether or beacon, and a shelf is not told the block. The holder chooses a door for each answer, so one rule makes more copies of a popular piece
and moves readers off a door whose paths are full. It also decides for each answer, so a page pays the round trip only when it would have waited for the leg.
The price is that an entry with the link can tell the page from the door that is called, where it would have needed one of the 128 heralds as its accomplice.

Pieces match only by service, path, offset and bytes. Cutting by content would let a reader test guesses at another's secret. Doors are drawn from all that have a route, since thousands of draws from the router's own memory of doors would show that memory.
So a minter gets more pieces, and can withhold them.

## Results

Pages have 50 KiB, and the site's links carry 10 Mbit/s. Shelves start cold. Each row is one run unless it says otherwise.

| Routers | Documents | Pages a second | Failed | Slowest 1%, s |
| --- | --- | --- | --- | --- |
| 300 real, a ramp of 20 s, no shelves, three runs | 50, Zipf 1 | 300 | 8,405, 8,507 and 8,215 of 8,979 | Never |
| The same with the first version | 50, Zipf 1 | 300 | 0, 0, 0 | 3.1, 3.2, 3.3 |
| 300 simulated, a ramp of 60 s, first version | 1,000, Zipf 1.5 | 300 | 0 of 15,047 | 2.5 |
| The same | With 10% unique | 100 | 0 of 5,010 | 2.3 |
| 9,000 simulated with ideal links, first version | 50, Zipf 1 | 1,250 | **24,371 of 62,522** | Never |
| `crowd-300`, simulated, second version, five seeds | 1,000, Zipf 1.5 | 65 | 0 in each | **4.6, 4.5, 4.7, 4.5, 4.9** |
| 300 simulated, a ramp of 60 s, third version | 1,000, Zipf 1.5 | 300 | 0 of 15,047 | 3.3 |
| The same | With 10% unique | 100 | 0 of 5,010 | 2.2 |
| 9,000 simulated with ideal links, third version, another seed | 50, Zipf 1 | 1,250 | **55,468 of 62,522** | Never |

The last run broke down after 8 s, at about 170 pages a second. Most requests never reached the program, and we have not traced why.
The first run with 9,000 routers held 2.8 s at about 460 pages a second, and broke down beyond 550. Its busiest link had 4 Mbit/s, and we suppose that it was on the leg. Retries then filled the ways to the heralds.
In `crowd-300` the slow pages are those around the deaths of a central router and of a holder.

## What was wrong at first

- **Puts were bounded by the leg's window,** which they themselves shrank, and answers that were already waiting were never shelved. With 9,000 routers, the pages of the first 12 s took 15 s. The second version mends both.
- **An answer could be shelved at its first request, and was counted by its path.** So a third of unique bodies took puts, which pass the pages that wait. It is now counted by its bytes, from two.

## Not done

Study N named 4.6% of busy owners both with the second version and without shelves. No leak study has an analysis that uses what a shelf or an entry learns from orders. Answers with no stated length are never shelved. A revocation does not change the pieces' keys.

## The question for more machines

Half the warm-up of one run with 9,000 routers took 11 processor minutes, so one machine cannot play the dozen that are needed. Do shelves hold there as they do among 1,500, and do admission or shelves move leak studies C, H, J and N beyond their noise?
