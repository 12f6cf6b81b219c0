# patient-observers-name-an-owner

State: open. Rank 3. Harm: exposure.

Observers who run 5% of the mesh and fetch a public site for a day name its owner 7.7% of the time, and 12.9% if they also note its downtime. The limit is 8%. An unlisted site's guard names 2.6% of owners that fail five times a day.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** Two of six seeds were over the limit by fetching alone. This was not measured again.

**Cause.** Each friend that ever carries a site can name it, and half of all owners fail over to a second friend in a day.

**Tried and failed.** Nothing new; see [second friends](../second-friends.md). A site that never failed over would be down with its friend.

**What to try.** Prefer the friend that has been up most as the first hop, so that fewer owners fail over.

**Test.** `node.TestNoSecondFriendCarriesASitesAnswers`, which is expected to fail. It shows the cause, and not the figure.
