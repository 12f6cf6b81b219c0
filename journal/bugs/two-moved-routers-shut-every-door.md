# two-moved-routers-shut-every-door

State: fixed. Rank 2. Harm: availability.

In a very small mesh, two friends who had moved their directories could read no site for as long as a third friend was off, and `wick status` blamed a monthly cap.

**Found by.** An independent test of the core of 0.7.0, by a model.

**Cause.** A router that may have lost records [shuts its door](../doors-of-old-disks.md) until it has heard every friend, and passes that wait on to such neighbours. Nothing allowed for a mesh that then has no door.

**Fix.** Such a door opens once no other has had a route for 6 s. That is now safe, since [an arbiter that has lost records agrees to nothing](../arbiters-that-answer.md).

**Cost.** A second router of release 0.7.0 counts such a door by its route. So the door still stays shut wherever there is another.

**Test.** `node.TestTwoRoutersThatHaveLostRecordsOpenADoorIfNobodyElseDoes`.
