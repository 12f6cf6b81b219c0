# get-arrives-twice

State: open. Rank 3. Harm: wrong answer.

By default, one `GET` can reach the program at each of a site's routers, which matters if that program acts on it.

**Found by.** A review of the journal and the history, by a model, which found it in the exceptions to [the promises](../../docs/promises.md) but on no list of bugs.

**Cause.** A first packet carries a request that HTTP calls safe to repeat. If the reply is lost, the reader cannot know that it arrived, and asks another holder. A restart can repeat it too.

**What a member can do.** `--after-handshake` prevents it, at the price of a round trip.

**Tried.** No fix yet.

**Test.** `session.TestAGetWhoseReplyIsLostReachesOnlyOneOfTwoRouters` is expected to fail.
