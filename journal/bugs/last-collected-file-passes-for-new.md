# last-collected-file-passes-for-new

State: fixed. Rank 3. Harm: wrong answer.

If an inbox's computer was lost for good in the moment after it had collected a delivery from its second router, the recovered inbox showed that delivery as new.

**Found by.** Repeats of `e2e.TestASecondRouterTakesSealedDeliveries`, by a model.

**Cause.** The file is stored first, and the second router is told afterwards. If that word was lost together with the first router's disk, nobody knew that the file had been collected.

**Fix.** Both sides now make a mark first. The folder notes that it asks, and the follower that it gives the delivery out. A folder that finds the follower's mark without its own puts `perhaps received before` in front of the name, and leaves the file among the new ones. The mark goes with a delivery that a retired follower sends on. The opposite mistake was there too: a delivery that had only gone to another follower counted as collected, and could land unseen in `received before`.

**Cost.** Each collected delivery takes three more syncs, and no more round trips. They were not timed. A follower whose disk cannot store the mark still gives the delivery out.

**Tried and failed.** Telling first would put a file that nobody has seen under `received before`, so it was not built.

**Test.** `inbox.TestWhatWasCollectedJustBeforeALossNeverPassesForNew` and the three tests beside it.
