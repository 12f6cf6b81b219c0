# site-aims-readers-at-a-shelf

State: fixed. Rank 3. Harm: availability.

A hostile site could send its readers to one router's shelf, and so fill that router's line.

**Found by.** [A reading of the code](../shelves-lesser-finds.md), by a model that had not written it. It was left from [a wider bug](shelf-abuse.md).

**Cause.** An order of 320 bytes draws 64 KiB from any shelf, and a shelf had no rate of its own.

**Fix.** A shelf sends at most a quarter of its router's uplink, as that is configured or measured, or else 5 Mbit/s. Other requests wait without a copy of their piece, and those by the friend with the fewest go first.

**Cost.** A crowd needs more shelves for the same rate, which its holder draws as orders pile up.
With this and [the tickets](revoked-reader-fetches-known-pieces.md), one simulated run of `crowd-300` failed no page, and its slowest 1% took 5.2 s, as before. On the same map with ideal links and 50 documents, 300 pages a second failed 3 of 9,039 against 17, and 600 failed 6,072 of 18,013 against 5,807.
The crowds of 800 pages a second and more in [the journal](../shelves.md) were not played again.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. An order now names no door.
