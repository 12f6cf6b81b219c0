# vanished-readers-count-as-a-crowd

State: fixed. Rank 3. Harm: wrong answer.

After a split, or when many readers' routers have failed amid their pages, `wick status` could call a quiet site crowded for an hour, and advise a depot that it does not need.

**Found by.** [An independent check](../check-of-0.7.md), by a model.

**How it showed.** In two runs with splits, 6 of 12 sites were said to have had more visitors than their path can carry. They had served 0.5 to 1.6 Mbit/s, on links of 20 Mbit/s or more. Some routers in the first run also had narrow lines, and none in the second.

**Cause.** `pool.count` in `core/session` took 16 stalled visitors for a crowd. A session whose reader has gone stays stalled for 226 s, so such sessions add up.

**Fix.** Only visitors that still have a flow count. At first that held for the status alone, and such sessions could still make a holder refuse one reader's page of pictures. One count now serves both.

**Test.** `node.TestReadersWhoHaveVanishedAreNoCrowd` and `session.TestOneReadersPicturesAreNotRefusedForReadersWhoHaveVanished`.
