# moved-inbox-strands-retired-deliveries

State: fixed. Rank 1. Harm: lost data.

A retired second router never sent on a manuscript that it had called delivered, once the inbox had moved or had been closed and opened. No status named it.

**Found by.** An independent test of inboxes, by a model, on real routers.

**Cause.** It sent on only while its stored offer still had an inbox, and a move withdrew that offer.

**Fix.** A retired router sends on whatever its spool has, whatever the offer says. Its status counts what waits, and gives the reason for each failure. `join` refuses a folder that would leave deliveries behind, or give them to another inbox.

**Cost.** One more request for each attempt, to see that the port still is an inbox.

**Tried and failed.** Nothing else was tried.

**Test.** `e2e.TestADeliveryOutlivesEveryChangeOfItsInbox` and `TestNoJoiningStrandsADelivery`.
