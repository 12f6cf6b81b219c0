# patient-observers-name-an-owner

State: open. Rank 3. Harm: exposure.

Observers who run 5% of the mesh and fetch a public site for a day name its owner more often than our limit of 8% allows, above all if they also note its downtime.

**How it showed.** They named 7.7% of owners, and 12.9% with downtime. An unlisted site's guard named 2.6% of owners that fail five times a day. [The threat model](../../docs/threat-model.md#how-often-you-would-be-named) has the latest figures.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** Two of six seeds were over the limit by fetching alone. [Two seeds of 0.5](../leaks-0.5.md) gave much the same.

**Cause.** Each friend that ever carries a site can name it, and half of all owners fail over to a second friend in a day.

**Tried and failed.** [Second friends](../second-friends.md) has what was built, which took the figure from 8.4% to 7.7%. Of that, 6.7 points are owed to first hops that really fail, and a site that never failed over would be down with its friend.
Preferring the friend that has been up most was argued and not built. Observers can be sure to stay up, so they would become more owners' first hop, and each change of first hop shows one more friend.

**Test.** `node.TestNoSecondFriendCarriesASitesAnswers`, which is expected to fail. It shows the cause, and not the figure.
