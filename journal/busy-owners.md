# A busy owner's replies choose their own leg

**Gone.** By default a site has [one guard](crowded-sites.md).

**Problem.** In 0.1.2, 9% of 1 MiB fetches failed at full load, nearly all at six owners. The most fetched block asks for 59 Mbit/s.

**Method.** `wick-lab sim --ideal --hot 12 --blocks 50` on 40 s of `lanternwick-steady`, with a deadline of 20 s and 0.225 Gbit/s offered. The draw of the first hop matters more than anything below, so compare within a column.

| Gbit/s delivered | Seed 1 | Seed 2 |
| --- | --- | --- |
| Up to four legs to one guard, which picks the least loaded | 0.198 | 0.173 |
| The owner may answer by any leg, or by its standby (b2b8743) | 0.202 | 0.176 |
| And opens more legs at half the load | 0.199 | 0.174 |
| And lets two of them stray | 0.201 | 0.176 |
| And a link's rate counts 2.5 times as much (pages 40 ms slower) | 0.200 | 0.183 |

**The wrong guess** was that sessions were badly spread. A dump of the busy links showed them full: one link of 10 or 25 Mbit/s, two or three hops out, that every feasible path to both guards
crossed. `vary` can only choose among feasible friends, and near a door there are few. Where the draw gave wide links, the hottest block got all of its 59 Mbit/s.

**Chosen.** Since a reply goes straight to the entry, it can leave by any guard, and that guard needs no tether and learns no block. A crowded owner draws up to four guards behind its one
first hop (bf4e854). That change was not measured by itself. Each further guard is another path for observers, so it is used only when all before it are full.

**Left.** A first hop on a narrow line caps a site, whatever lies beyond. Choosing the widest friend would name 10% of owners in the model, so a busy site needs a second holder.
A download does not move to a wider path once it has begun.

**Seen at full size.** In `lanternwick-big-owner`, 226 pages failed at one owner that 0.1.2 served without loss. It is asked for about 16 Mbit/s, and two of its four friends have lines of 10. Its pages got their
first byte in seconds and then only a trickle, for the first 90 s; after 180 s they took a second. That fits a narrow link behind its first hop, but the run did not record its paths. A reader that is told
"queued" never tries another way, and an owner never leaves a narrow first hop. Those are the two things to try next.
