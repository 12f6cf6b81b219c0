# closed-inbox-is-retried-at-full-pace

State: fixed. Rank 3. Harm: exposure.

Retries at a closed inbox never slowed down, though each tells its owner that the sender is online.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** After half an hour of retries, none was counted, and `status` had no warning.

**Cause.** An attempt counted only if its connection opened.

**Fix.** A refusal counts too. A router that sees an attempt and stays silent, as for a revoked link, still cannot be told from one that is off.

**Test.** `e2e.TestAClosedInboxCountsAsOneThatRefuses` fails without the fix.
