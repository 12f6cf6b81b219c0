# Locking an answer that leaves before its link has come

## The problem

A first request has only [the common pass](common-pass.md), so that a recording and a seized disk show no link. Whoever has had a whole link can work that out.
So [a link with a wrong pass, or one that an old disk had forgotten, read pages](bugs/wrong-pass-reads-pages.md).

## Why the first packet cannot prove the link

Suppose that a holder could tell a good link from a forgotten one by the first packet and what it has stored. Whoever seizes its disk can run that test on a recording, with one link listed at a time, and so learns which was used.
That holds for any proof, unless the reader has first fetched something that depends on the list of links, or the holder's key is on no disk.

## The options

The figures are of 693 pages of 50 KiB on 200 simulated routers, with the defaults, tolls and shared uplinks, one run each: `wick-lab generate FILE --routers 200 --seed 5 --duration 40s`.

| Option | Median; 99%, ms | Verdict |
| --- | --- | --- |
| As it was | 623; 979 | A wrong pass reads |
| **A lock** | 624; 974 | Chosen. It reads nothing, but its request arrives |
| A lock, and programs get no request before the link | 1,095; 1,766 | Built in the commit "daemon: give a program no request before its link", and removed. The lab serves all sites from programs. Whoever can make that request arrive has a link that was never revoked, so the wait buys no secret |
| An inner gate for every site | 40% more, [on earlier code](bugs/wrong-pass-reads-pages.md) | It does not stop a forgotten link |
| The wrapped keys in the beacon, which a reader has already | | Not built. Its spare bytes hold a few links, and each new reader would need a new beacon |
| The link itself under the slot's key | | Not built. A seizure within six minutes would show who has read |

## How the lock is made

- **It has 256 places, or 512 or 768 for more links,** as a key list has, and the key and all places are new for each answer. So it shows a reader only whether a site has over 256 or 512 links, and not that they have changed.
- **It travels as two records of a page's size, just before the answer,** and counts towards the answer's filled size. In the reply itself it would have told an entry that the site is unlisted. A visitor whose link comes first, as in a crowd, gets none.
- **Places derive from the links' openers,** which take scrypt. With a plain hash, a reader could guess others' passes 256 at a time.
- **A spare bit of the hello says that the reader opens locks.** A new common pass would also have done that, but new readers would then have taken two trips at every site that has not upgraded.

## What it costs

| Who | Cost |
| --- | --- |
| The answer | 4,134 bytes, of which a page of 50 KiB shows none, since they replace filler. One under 4 KiB takes 8 |
| The holder | 52 µs for each lock (`keylist.BenchmarkALock`), and 2 ms once for each link, beside its loop. Until then it asks for links |
| The reader | 2 ms for each first page. The simulator leaves that out |
| A reader with 0.7.0 | Two round trips for a first page |

A site learns that its reader has upgraded, and a reader that the site has. A friend of either, who has a link, could match that to a restart.
