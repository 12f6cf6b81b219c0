# mirror-lends-a-false-history

State: fixed. Rank 1. Harm: wrong answer.

If a second router's folder had been a mirror, a restore of one file from that time could give an older draft, and report success.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** A mirror dates versions by its own runs, and the follower served those lines as the site's history.

**Fix.** [A follower leaves out what another copy has put in the bin](reused-copy-gives-away-another-history.md).

**Cost.** The mirror's earlier versions can only be taken from the bin by hand.

**Tried and failed.** Nothing.

**Test.** `e2e.TestACopyHasNoHistoryFromItsFoldersEarlierUse`.
