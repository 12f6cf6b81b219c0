# nested-item-splits-a-feeds-entry

State: fixed. Rank 3. Harm: wrong answer.

An entry of a well-formed feed lost its title and link if it had an inner element called `item`. No release had this.

**Found by.** An independent test of the change that mends broken feeds, by a model, in 2 of 2 runs.

**Cause.** That change took any `item` within an open one for the next entry of a feed that ends none.

**Fix.** It does so only if the feed has fewer ends of entries than starts.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `news.TestAnItemWithinAClosedEntryIsNoEntry`.
