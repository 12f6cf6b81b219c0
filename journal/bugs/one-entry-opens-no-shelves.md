# one-entry-opens-no-shelves

State: fixed. Rank 3. Harm: availability.

A crowd that came through one relay got no help from shelves, and its pages waited or failed.

**Found by.** The audit's plan `crowds`.

**How it showed.** With the seed 645877715, two routers asked a site on 2 Mbit/s for 16 pages a second, and 85% of those failed. The site sent 37 MB, of which readers got 21.

**Cause.** Readers with one entry and one link counted as one, so that a reader's own pictures are not taken for a crowd. That plan's mesh was simulated for 24 sites, of which 8 lost 37 to 81% of their pages.
One was traced to a shared entry. At the other seven a reader had drawn a router on 2 Mbit/s as its entry, which no shelf can help. Which of the two hit the real run is not known.

**Fix.** Visitors who ask 5 s after an entry's first, while that is still late, count as another reader's. A page's pictures are asked for together. The other seven sites had [crowds-plan-fails](crowds-plan-fails.md).

**Cost.** One reader who keeps eight requests waiting can open the shelves of a site that allows them. It could before, by naming two entries.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. `node.TestADepotServesACrowdBehindOneEntry` has the same case.
