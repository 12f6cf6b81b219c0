# one-way-stall-yields-two-versions

State: fixed. Rank 2. Harm: wrong answer.

If a meeting stalled in one direction and the mesh then split, or a split healed with old messages on their way, a second router could serve the version before a published edit for up to 8 s.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** A follower needed no arbiters, and gave no notice, for 8 s after any message from the first holder. That holder counts from the last message that it has heard, which can be much earlier.

**Fix.** Pings are numbered, and the follower counts from when it sent the last that was answered.

**Cost.** A follower without its arbiters pauses when round trips take over 2 s. A message grows by about 10 bytes.

**Test.** `holders.TestAFollowerThatHearsADeafFirstHolderStillNeedsItsArbiters`.
