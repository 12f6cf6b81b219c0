# removed-link-goes-on-downloading

State: fixed. Rank 3. Harm: exposure.

A second router that was cut off finished a file that it had begun to send, even after `wick link remove` had succeeded.

**Found by.** An independent test of [arbiters that answer](../arbiters-that-answer.md), by a model, in 2 runs of 2. New requests got nothing.

**Cause.** A lease was checked for each request, and not while its answer was sent.

**Fix.** Beyond its first 256 KiB, an answer from an unlisted site's follower goes on only under a lease. It pauses without one, and is cut after three minutes, which is as long as any connection outlasts an outage. The reader may then get the rest from another holder. A public site has no link to revoke, so its answers never pause.

**A wrong guess.** That alone passed the test, and the finder's script still got 7.8 MB more, in place of 15.5. A stream may run 8 MiB ahead of its reader, and had done so within seconds. It sent those bytes again after the cut.
So such an answer also keeps only about two seconds' worth on its way, and at least 512 KiB. A reader who lies about what it has taken can still have 8 MiB on its way from before the revocation. [At first](half-closed-reader-runs-ahead-of-a-lease.md) so could one who wrote or half-closed.

**Not chosen.** Cutting the answer at once would break downloads at each short gap between two leases, as when the first router has just gone off.

**Cost.** An honest reader on the follower's side of a split now waits for the heal, where it got the rest of its file before. It could not have asked for another file there. A fast download from such a follower needs a few round trips to gather speed.

**Test.** `holders.TestAnAnswerEndsWithItsFollowersLease`, which failed before, and `daemon.TestAFollowerStaysCloseToASlowReaderAndHoldsNoQuickOneBack`.
