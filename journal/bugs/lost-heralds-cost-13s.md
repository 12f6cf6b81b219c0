# lost-heralds-cost-13s

State: fixed. Rank 1. Harm: availability.

A site whose named heralds were all gone could take 13 s or more to answer, and so over 35 s after a start beside a friend that was off. No release had this.

**Found by.** A run of CI, in the script `upgrade-0.2`. That then failed 4 of 18 runs.

**Cause.** [A reader no longer judges heralds by its own table](short-routes-locate-a-reader.md), so only its seventh hello goes to the fallback heralds. A trace showed that the first six were each turned down within 2 ms.
But the gap between hellos was a quarter of the stream's age, which took in the time before the router could send any. After a wait of 4.5 s for an entry, six hellos took 9 s.

**Fix.** Time without a claim or a way no longer counts. The seventh hello then leaves within 3 s of the first, however long the start took. The script then passed 30 runs of 30.

**Cost.** None that we measured.

**Tried and failed.** Sending the fourth hello to the fallback heralds hid the fault, but took a turn from the ways round a dropper. It was undone.

**Test.** `session.TestTimeWithoutAWayDoesNotSpreadTheHellosThatFollow`.
