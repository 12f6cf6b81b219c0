# lower-limit-strands-retired-deliveries

State: fixed. Rank 1. Harm: lost data.

A manuscript on a retired second router never came if the inbox's `--max-size` had been lowered, and no status named it.

**Found by.** An independent test of inboxes, by a model, on real routers.

**Cause.** The router sent it as a stranger would, and swallowed the refusal.

**Fix.** It signs the delivery's ID with the key of its old claim, and the inbox then takes any size that fits its room. A refusal shows in its status.

**Cost.** A new field on the wire. Whoever has a retired router can send files above `--max-size`, though not above `--room`.

**Tried and failed.** Nothing else was tried.

**Test.** `e2e.TestADeliveryOutlivesEveryChangeOfItsInbox` and `inbox.TestOnlyAnInboxsOwnRouterPassesALoweredLimit`.
