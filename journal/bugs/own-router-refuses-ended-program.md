# own-router-refuses-ended-program

State: fixed. Rank 2. Harm: availability.

When the program behind a new site ended at its first holder, that holder's own member could not read the site from the second router, although everybody else could.

**Found by.** An independent test of second routers, by a model.

**How it showed.** None of 10 pages came.

**Cause.** A router keeps its visits to its own new block to itself. After a refusal the stream asked for another holder, and was served at home again.

**Fix.** Once a holder has turned a stream away, its next hello goes through the mesh, if the block has been shared with another router or came from one.

**Tried and failed.** To do so for every block would be simpler. But a member who tries a new site before its program runs would then be [seen as its first visitor](../first-visits.md), for no gain.

**Elsewhere.** A port that only the other holder publishes had the same fault. A first holder does not know of a second that was set up from a backup, so with such a one its own visits still stay at home until others have made 16, or it restarts.

**Cost.** In that state the owner's visits to a new block leave its router.

**Test.** `node.TestAnOwnerReachesTheOtherHolderOfANewBlock` and `node.TestARefusedVisitToANewBlockWithOneHolderStaysInItsRouter`. The finder's script passed once with its trigger and once without.
