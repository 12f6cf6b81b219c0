# wrong-date-keeps-links-readable

State: fixed. Rank 2. Harm: exposure.

If a site's router had its date wrong by a day or more, whoever recorded readers' first packets and seized that router, however much later, could read which links they used. A reader's clock that was some days ahead did the same for as many days.

**Found by.** An independent test of day keys and witnesses, by a model.

**Cause.** A holder whose clock and witnesses disagree draws no day keys, so hellos have no box. A reader goes by its own clock until witnesses have answered, and for every third hello if that clock is ahead. Without witnesses, a reader whose date has no key sends no box.

**Tried and failed.** Considered and not built: going by witnesses alone would let three doors choose a beacon's date, and so mark an owner's blocks.

**Fix.** A reader uses a day key only for the date that witnesses give, and a hello without a box [has no pass](seizure-reads-link-and-path.md).

**Cost.** A reader with `early` takes a second round trip until witnesses have answered.

**Test.** `node.TestNoWrongDateKeepsAHelloOpen`, which has `early` on, failed before.
