# unset-clock-hides-withdrawal-from-renewed-disk

State: fixed. Rank 2. Harm: exposure.

An old disk that was renewed or first started with a clock before 2026, as after a dead battery, served again what you had taken back. No release had this.

**Found by.** A reading of the code, and an independent test of the operator's tools, each by a model.

**Cause.** Such a renewal counted as made at the first moment of 2026, before every withdrawal. And a first start with such a clock moved a rightly dated renewal there.

**Fix.** A renewal by an unset clock has no moment, so every notice counts that the mesh has when the router first catches up. An unset clock moves no renewal.

**Elsewhere.** A clock that is wrong but set [cannot be told from a right one](wrong-clock-hides-withdrawal-from-renewed-disk.md).

**Cost.** A copy that is renewed with an unset clock loses what its original takes back before the copy's first start.

**Test.** `home.TestAnOldDiskThatIsRenewedWithAnUnsetClockHeedsWhatWasTakenBack` and `home.TestARenewedOldDiskThatFirstStartsWithAnUnsetClockHeedsWhatItHearsLater` fail without the fix. The finder's script passed once with its trigger and once without.
