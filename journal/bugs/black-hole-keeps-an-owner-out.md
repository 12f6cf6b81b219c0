# black-hole-keeps-an-owner-out

State: open. Rank 3. Harm: availability.

A friend who offers the best route to everything and drops all traffic keeps a router's sites down, although another friend is sound.

**Found by.** The project's own measurements of an earlier release.

**Cause.** A leg starts only at a feasible friend, and routing does not learn who drops.

**Tried and failed.** The [handicap](../allowed-friends.md#the-handicap) could be given to a friend behind whom every leg fails. But legs also fail behind a slow link that a reader has filled, and a router cannot tell that from a drop further on. A reader could then change an owner's metrics, so it was not built.

**Test.** `node.TestAnOwnerGoesRoundABlackHoleThatIsTheBestWayToEveryDoor`, in virtual time, which is expected to fail.
