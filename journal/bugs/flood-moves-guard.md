# flood-moves-guard

State: open. Rank 2. Harm: exposure.

Whoever can overwhelm a site's heralds or its guard can make the owner change guards. A site can do the same to a reader's entry. Each change gives observers another chance.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model that had not written it. A door takes 4,000 hellos a second. No such flood has been played.

**Cause.** An owner tests its guard by a ping through its heralds, and cannot tell where a ping was lost.

**What to try.** Let the second ping go by a herald that no beacon names. A guard that is itself overwhelmed must be left, or the site stays down.

**Test.** `owner.TestHeraldsThatPassNoPingMoveNoGuard`, which is expected to fail. Silent heralds stand in for flooded ones.
