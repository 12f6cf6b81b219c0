# mark-as-read-hides-unseen-news

State: fixed. Rank 1. Harm: wrong answer.

The button that marks news as read also marked entries that its page had never shown.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** It marked the latest look at the site, which a search in another tab may have made.

**Fix.** Each button names the look that its page shows.

**Cost.** Twelve bytes of memory for each entry of each different look.

**Tried and failed.** Nothing else was tried.

**Test.** `news.TestOnlyWhatWasShownIsMarkedAsRead`.
