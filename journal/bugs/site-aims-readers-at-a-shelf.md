# site-aims-readers-at-a-shelf

State: open. Rank 3. Harm: availability.

A hostile site can send its readers to one router's shelf, and so fill that router's line up to its `limit_mbit`. `wick set shelves none` prevents it.

**Found by.** [A reading of the code](../shelves-lesser-finds.md), by a model that had not written it. It is what is left of [a wider bug](shelf-abuse.md).

**Cause.** An order of 320 bytes draws 64 KiB from any shelf, and a shelf has no rate of its own. Each of its 512 transfers may also queue a copy of a piece, which is up to 32 MiB beside what it stores.

**What to try.** Give a shelf a share of its router's uplink.

**Test.** `shelf.TestASiteCannotAimItsReadersAtOneShelf`, which is expected to fail.
