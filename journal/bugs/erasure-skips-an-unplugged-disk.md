# erasure-skips-an-unplugged-disk

State: fixed. Rank 1. Harm: exposure.

If a disk inside a second router's copy was unplugged, an erasure counted as done, and the text stayed on that disk.

**Found by.** A model that read the causes of past bugs, and then showed it on real routers.

**Cause.** A file that could not be found counted as erased. A ledger or a folder of sealed versions that could not be read counted as empty, also for a restore.

**Fix.** A line goes only once its file is durably gone from a disk that is there. The receipt names an absent disk, and the erasure waits for it and is then bound again. A read error stops an erasure from ending, and makes a restore unsure. See [Erasures by receipt](../erasures-by-receipt.md).

**Cost.** A disk that never returns keeps the erasure waiting, until the router's member takes it out of `.wick-mirror/places`. The command says so.

**Tried and failed.** Nothing.

**Test.** `history.TestAnErasureWaitsForADiskThatIsUnplugged` and `history.TestALedgerThatCannotBeReadIsNotTakenForEmpty`.
