# one-of-two-followers-goes-back

State: open. Rank 2. Harm: wrong answer.

If the first router fails just after an edit while one of two second routers is stalled or split off, a reader can get the edit from one of them and then the version before from the other.

**Found by.** [The model of second routers](../replica-model.md), in 3 of 6,000 stories of fresh seeds, and 3 of 1,800 that were aimed at arbiters. It was not run with real routers.

**Cause.** The stories show at least two.
In the first two of the test, both followers give the notice by which one publishes alone, within about a second. There is one notice for each signpost, so each takes it for its own and neither is stopped. One has the new bytes, and the other goes on showing the version before.
In the third, two edits come in a row. Once both count as published, each follower shows what its own copy has in place of the lost second edit, and the copies differ.
The last two also have an old disk, and were not traced.

**Not tried.** A follower could give up its earlier versions when it publishes alone while another is silent. That would refuse a lost edit's page.

**Test.** `replica.TestNoFollowerShowsAnEarlierVersionThanAnotherHasShown`, which is expected to fail.
