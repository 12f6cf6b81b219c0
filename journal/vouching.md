# Vouching without a wait

**Problem.** A follower that has missed a change can catch up from another while the first holder is off. The signpost then no longer stops it, and the first holder does not know.
It learned that from a notice, or the follower stopped when its voucher said that it heard the first holder. Both were races, and [the model lost them](bugs/paused-follower-trusts-its-voucher.md).

**Decision.** The first holder publishes no change without the voucher's word or a new signpost, and a new signpost stops both followers. So it is enough that the voucher's word names those that it has vouched for.
It keeps that in memory. After a start it says that it may have forgotten, until the first holder has stored what follows from that.

| Option | Result |
| --- | --- |
| No follower vouches past a signpost | Not built. A follower with the latest files would stay down once its voucher had gone too |
| The follower gives its notice at once, and serves when its arbiters have that | Not built. The first holder would have to ask the arbiters again for every edit, or it could still miss the notice |
| A signpost stands for later changes only while every meeting lasts in which it was handed over, and never after a start | Built, in the commit "replica: count on a signpost only while the meetings last that were handed it". It removes the wait for notices, the stored list of who has the signpost, and the question whether all friends have answered. With a few mends, and the followers' notice switched off, the model passed 3,075 stories. But `holders.TestOneAbsenceTakesOneSignpost` counted 5 signposts for one absence, which tie records in the mesh to the owner's restarts. No default trades secrecy away |
| The voucher stores whom it vouches for before it does so | Built, and not kept. A voucher with a full disk could not vouch, which failed `holders.TestAFollowerThatCaughtUpWithAForgetfulOneIsToldAgain`, and a snapshot would lose the note |
| **The voucher remembers, and says when it may have forgotten** | It passes both tests. It adds about 60 lines, and no stored field |

**Wrong guess.** The fix was expected to delete the followers' notice. That is still what tells a first holder on a snapshot, and one of release 0.7.0, that a follower has its signpost.
