# late-found-holder-gets-no-time

State: fixed. Rank 2. Harm: availability.

A download could be reset although another router had just been found that would have finished it.

**Found by.** Reading, by a model, after four such resets in the audit's plan `followers`. That these had this cause was not shown.

**Cause.** The other holder's time to answer ran from the start of the search, even if the hello had waited for its turn for nearly all of it.

**Fix.** It has 9 s from when the hello left.

**Cost.** After such a search, a reset can come up to 9 s later.

**Tried and failed.** Nothing else.

**Test.** `fetch.TestAHolderThatIsFoundLateStillHasTimeToAnswer`.
