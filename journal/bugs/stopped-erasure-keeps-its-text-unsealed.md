# stopped-erasure-keeps-its-text-unsealed

State: fixed. Rank 3. Harm: exposure.

If a rekey stopped an erasure and the second router was not invited again, the very text that was to go was never sealed.

**Found by.** A model that read the code, and then ran four routers in virtual time.

**Cause.** Sealing passed over whatever any order waited for. A follower that is shut off keeps its orders, since it may yet get the newer claim.

**Fix.** Sealing passes over only what an order in force takes. Any other order is given the names under which its versions are sealed.

**Cost.** If a crash interrupts the sealing and the order then comes into force, a sealed duplicate can stay.

**Tried and failed.** Nothing.

**Test.** `history.TestTheTextOfAnErasureThatIsHeldUpIsSealedAndStaysWithinItsReach`.
