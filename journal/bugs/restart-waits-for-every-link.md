# restart-waits-for-every-link

State: open. Rank 1. Harm: availability.

If a router's sites have over about 7,000 links between them, and have each revoked one, none of them answers within 30 s of a restart.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**How it showed.** Sixteen sites with 750 readers each were down for 52 and 54 s. With no revocation, they were back in 2 s.

**Cause.** `block.gate` makes an opener for every link, one in 4 ms for the whole router, and stores none. A block has no tether until it has all its openers, and blocks take turns, so all finish last.

**What to try.** Store the openers or the finished lists. Taking blocks one after another would help only the first. No fix has been tried.

**Test.** `node.TestAnOwnerOfThousandsOfLinksAnswersSoonAfterItsStart` is expected to fail.
