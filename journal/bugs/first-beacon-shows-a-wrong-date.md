# first-beacon-shows-a-wrong-date

State: fixed. Rank 2. Harm: exposure.

A block that was claimed while its router was stopped published that router's wrong date, which tied it to the router's other new blocks. No release had this.

**Found by.** An independent test of day keys and witnesses, by a model.

**Cause.** Its first beacon was signed before any witness had answered.

**Fix.** A first beacon waits for witnesses, until the router has been online for 8 s.

**What is left.** A router that finds no witnesses, as in an island, still goes by its own clock.

**Test.** `node.TestAClaimMadeWhileStoppedPublishesNoWrongDate`.
