# japanese-feed-is-called-damaged

State: fixed. Rank 1. Harm: wrong answer.

A valid feed in ISO-2022-JP showed no new post, and was called damaged. No release had this.

**Found by.** An independent test of [the fix for unusual feeds](feeds-hide-new-posts.md), by a model, on real routers.

**Cause.** That fix dropped control characters before decoding, and this encoding shifts with one.

**Fix.** A feed is decoded first.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `news.TestAnEncodingsOwnControlCharactersStay`.
