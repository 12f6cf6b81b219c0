# lost-heralds-cost-13s

State: fixed. Rank 1. Harm: availability.

A site whose named heralds were all gone could take 13 s or more to answer, and so over 35 s after a start beside a friend that was off. No release had this.

**Found by.** A run of CI, in the script `upgrade-0.2`. That then failed 4 of 18 runs.

**Cause.** [A reader no longer judges heralds by its own table](short-routes-locate-a-reader.md), so only its seventh hello went to the fallback heralds. That took 3 s when the first six were turned down at once. Just after a start they often got no answer, which we did not trace further.

**Fix.** A new stream that no door has told of a holder sends its fourth hello there too. That depends on nothing in the reader's table.

**Cost.** That hello no longer goes round a router that drops it. The script then passed 30 runs of 30, in which the answer took 2.2 to 9.5 s.

**Tried and failed.** Nothing.

**Test.** `reader.TestAStreamThatNoDoorAnswersSoonAsksTheFallbackHeralds`.
