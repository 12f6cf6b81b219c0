# killed-rekey-holds-given-up-block

State: fixed. Rank 3. Harm: wrong answer.

If `wick rekey --all` was killed, or no friend saved its claims, a block that had been given up stayed held for good, with its ports paused.

**Found by.** A reading of the code, by a model.

**How it showed.** The command was killed just after it had written the state. Eight seconds later the block was listed as held.

**Cause.** The command holds such a block until its new claim is saved, and only the command knew to give it up again.

**Fix.** The same write records that the block is held only for that claim, and the router gives it up once a friend has saved it. Claiming or publishing the block meanwhile keeps it.

**Tried and failed.** Nothing.

**Elsewhere.** A second `rekey --all` signs for such a block again, and leaves it given up.

**Cost.** None.

**Test.** `daemon.TestAnAwakenedBlockIsGivenUpAgainWithoutACommand`, which fails without the fix. On real routers, one run failed before the fix and one passed after it.
