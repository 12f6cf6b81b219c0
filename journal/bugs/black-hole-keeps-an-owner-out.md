# black-hole-keeps-an-owner-out

State: open. Rank 3. Harm: availability.

A friend who offers the best route to everything and drops all traffic keeps a router's sites down, although another friend is sound.

**Found by.** The project's own measurements of an earlier release.

**Cause.** A leg starts only at a feasible friend, and routing does not learn who drops.

**Tried and failed.** Nothing new. The [handicap](../allowed-friends.md#the-handicap) could be given to a friend behind whom every leg fails, but a dropper could then steer an owner to a second friend, which needs a leak study.

**Test.** `node.TestAnOwnerGoesRoundABlackHoleThatIsTheBestWayToEveryDoor`, in virtual time, which is expected to fail.
