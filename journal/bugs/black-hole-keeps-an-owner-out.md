# black-hole-keeps-an-owner-out

State: fixed. Rank 3. Harm: availability.

A friend who offers the best route to everything and drops all traffic keeps a router's sites down, although another friend is sound.

**Found by.** The project's own measurements of an earlier release.

**Cause.** A leg starts only at a feasible friend, and routing does not learn who drops.

**Tried and failed.** We counted a friend's routes as 128 longer for ten minutes, once legs to three doors had each gone unanswered twice by it. It also took 8 s without a leg or a page on that link, and no other feasible friend.
That brought the site back after 18 to 43 s, in eight simulated meshes. But readers could set it off behind an honest friend whose own way on was slow, and so change the owner's metrics, which would name it. It was not kept.

| The friend's way on | Crowds of four that set it off: 100 or 1,000 pages at once, of 3 or 50 KiB |
| --- | --- |
| 64 kbit/s | 3 |
| 256 kbit/s | 1 |
| 1 Mbit/s | 0 |

**Fix.** A friend that loses eleven controls is shunned, but only once all that the router's own sessions may have queued beyond it has had time to drain. [Controls](../controls.md) has the figures.

**Elsewhere.** Black holes that lie beyond honest friends are still only got round path by path, and cost nine pages in one of three hostile trials, as before.

**Test.** `node.TestAnOwnerGoesRoundABlackHoleThatIsTheBestWayToEveryDoor`, and `node.TestNoCrowdHasAFriendShunnedWhoseOwnWayOnIsSlow` for the leak.
