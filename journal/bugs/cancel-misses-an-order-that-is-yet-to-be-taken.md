# cancel-misses-an-order-that-is-yet-to-be-taken

State: fixed. Rank 2. Harm: lost data.

If a second router had been off for over a week after `wick history erase`, a `--cancel` just after its return said that no erasure waited, and exited with 0. The router then took the order, and would have erased. To retire it while it was still off exited with 0 too, though it had never had the order.

**Found by.** A model, with four routers in virtual time.

**Cause.** Both commands guessed from an order's date that it had been carried out.

**Fix.** A copy says which orders it is done with, and the guess is deleted. A cancellation takes every order for its path that some copy lacks. It fails if a copy lacks one for a path that it cannot tell. A retirement exits with 3 unless that router shows that it has had all.

**Cost.** To retire a router that is out of reach exits with 3 after any erasure since the last rekey, however old.

**Tried and failed.** Nothing.

**Test.** `e2e.TestACancellationStopsAnOldOrderThatIsYetToBeTakenOrFails` and `TestARetirementSaysThatAnOldOrderMayNotHaveBeenTaken`.
