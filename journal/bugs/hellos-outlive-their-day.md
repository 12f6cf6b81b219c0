# hellos-outlive-their-day

State: fixed. Rank 2. Harm: exposure.

A seized disk showed the links in recorded hellos of earlier days, after short runs of the holder or with a wrong clock at either end. No release with day keys had this.

**Found by.** An independent test of day keys and witnesses, by a model.

| Cause | Fix |
| --- | --- |
| A reader's every third hello went by its own clock. If that day had no key, the hello had no box, so silence took links out of their boxes | It does so only for a later day that has a key |
| So did all hellos before its witnesses had answered | One that would lose its box waits up to 8 s for them |
| Keys were first erased a minute after the start, so three days' runs of 55 s erased none | They are also erased whenever witnesses agree |
| Keys that a fast clock had erased still counted as held, since only the last day's was compared. Beside a holder that had them, 10 of 20 visits lost their box | Today's must be there too, or the holder fetches or renews them |

**What is left.** [Some wrong dates](wrong-date-keeps-links-readable.md). A run of under a minute without witnesses erases nothing.

**Test.** `node.TestASeizedDiskOpensNoEarlierDaysHello`. Since [the common pass](../common-pass.md), no hello is encrypted to a day key.
