# latin-feed-brings-no-news

State: fixed. Rank 1. Harm: wrong answer.

A site whose feed declared ISO-8859-1 was said to have none.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** The XML decoder was given no other encodings.

**Fix.** It gets those of `golang.org/x/net/html/charset`.

**Cost.** The program holds their tables.

**Tried and failed.** Nothing else was tried.

**Test.** `news.TestAFeedIsReadInTheEncodingThatItDeclares`.
