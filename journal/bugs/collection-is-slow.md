# collection-is-slow

State: fixed. Rank 3. Harm: availability.

Retiring a second router that had about 90 deliveries left 9 of them there, and did not name them.

**Found by.** The independent check's plan for inboxes.

**Cause.** Deliveries were collected one at a time, at two round trips each. The command gave up after three minutes, and so never got the router's list of what remained.

**Fix.** Up to 16 are collected at once, and the router keeps the time, so it names the rest. The three minutes stay, or a seized router could put off its retirement by sending slowly.

**Test.** `inbox.TestACollectionTakesFewRoundTripsAndNamesWhatItLeaves`.
