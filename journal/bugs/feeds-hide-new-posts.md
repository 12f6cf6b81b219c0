# feeds-hide-new-posts

State: fixed. Rank 1. Harm: wrong answer.

The home page showed neither new posts nor a fault if a feed's items shared one link, if it was in UTF-16, or if it had a pasted control character.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** An item without an identifier was known by its link alone. No byte order mark was read. The reader stopped at the first fault, and said nothing.

**Fix.** Items that share a link are told apart by title, date and text. A byte order mark decides the encoding, and control characters are dropped. Any other fault in a feed that a site names shows as an entry of its own, whenever the feed changes.

**Cost.** Earlier posts that share a link show as new once.

**Tried and failed.** Nothing.

**Test.** `news.TestNoPostOfAnUnusualFeedIsLeftOut`.
