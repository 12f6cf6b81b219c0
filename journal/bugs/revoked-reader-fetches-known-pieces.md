# revoked-reader-fetches-known-pieces

State: fixed. Rank 3. Harm: exposure.

If a site's member had turned shelves on, a revoked reader could fetch again those pieces that it was sent before.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** An order named a piece and its key, and nothing tied it to one request. Each copy of a piece also had ten minutes of its own, so by our reading a reader could keep one alive by having doors copy it in turn.

**Fix.** Each piece has a secret that only its holder and its doors know. An order has a ticket for one door, made with that secret, and a shelf honours each ticket once. No two pieces share a secret, so a shelf cannot link them.
A door that is asked for a copy puts the piece at the ticket's door, with the life that it has left. So a reader gains nothing by posing as a door.

**Tried and failed.** Signed orders were ruled out by reading. One key for a block would link its pieces, and one for each piece would add 96 bytes to an order.

**Cost.** An order has 14 more bytes, within the same padding. A shelf keeps up to 524,288 spent tickets. A reader can still use late an order that it has never used, as it can read late any bytes that it was sent.
In `node.TestShelvesServeACrowdThatOneLegCannot`, the slowest page took 5.7 s with cold shelves and 1.2 s with warm ones, against 5.7 and 1.4 s.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. No reader can ask it for a piece; see `node.TestARevokedLinkGetsNothingFromAFullDepot`.
