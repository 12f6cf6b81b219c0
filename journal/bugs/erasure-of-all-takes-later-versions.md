# erasure-of-all-takes-later-versions

State: fixed. Rank 2. Harm: lost data.

`wick history erase NAME /` also erased versions that ended after the order, if the second router was then off for over 30 days. A restore exited with 0 without those files.

**Found by.** A model that read the code, and then ran four routers in virtual time.

**Cause.** Such an order took whatever was sealed when it was carried out. At a late start, sealing came first.

**Fix.** An erasure takes only the sealed versions that it names. One for `/` names those that are sealed when the copy takes it. If it is repeated, it names those of the days before it was given, which it used to miss where the bin had nothing else.

**Cost.** A waiting order has 40 bytes for each. It no longer makes a copy forget that sealed versions were deleted by hand.

**Tried and failed.** Nothing.

**Test.** `history.TestAnErasureOfAllTakesNoVersionThatEndedLater` and `TestARepeatedErasureOfAllTakesJustWhatWasSealedOfItsTime`.
