# wrong-date-keeps-links-readable

State: open. Rank 2. Harm: exposure.

If a site's router has its date wrong by a day or more, whoever records readers' first packets and seizes that router, however much later, can read which links they used. A reader's clock that is some days ahead keeps a few of its own first packets readable for as many days.

**Found by.** An independent test of day keys and witnesses, by a model.

**Cause.** A holder whose clock and witnesses disagree draws no day keys, so hellos have no box. A reader goes by its own clock until witnesses have answered, and for every third hello if that clock is ahead. Without witnesses, a reader whose date has no key sends no box.

**Fix.** None yet. `wick status` names a wrong date.

**Tried and failed.** Considered and not built: going by witnesses alone would let three doors choose a beacon's date, and so mark an owner's blocks.

**Test.** `node.TestNoWrongDateKeepsAHelloOpen` is expected to fail. `daemon.TestAMemberIsToldOfAWrongDate` has the message.
