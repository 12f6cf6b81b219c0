# one-sender-shuts-inbox

State: open. Rank 3. Harm: availability.

One sender can fill an inbox and so shut out the others, at a second router for up to 30 days. Their files wait in their outboxes.

**Found by.** A review of the journal, by a model. [The design](../inbox.md) had noted it.

**Cause.** All links share one room, and a second router keeps deliveries for 30 days after their collection.

**Fix.** None has been tried, for lack of time. Each link could have an allowance. Senders who share a link cannot be told apart.

**Test.** `e2e.TestOneSenderLeavesRoomInAnInboxForAnother`, which is expected to fail.
