# unlisting-cancels-an-erasure

State: fixed. Rank 2. Harm: exposure.

Making a public site unlisted, or retiring a second router, cancelled the erasures that waited there without a word.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** A follower that is shut off cannot tell those claims from a rekey after a theft, which must cancel the thief's orders.

**Fix.** Every command that shuts a follower off says that its erasures are cancelled, and who can still erase.

**Cost.** Only the silence is mended: [the erasure is still cancelled](retired-follower-erases-nothing.md). It can be ordered again once the router has joined again.

**Tried and failed.** Letting the first holder exempt an order from the next claim was weighed and not built. A thief would exempt all of his.

**Test.** `e2e.TestARestoreIsUnsureOfATimeWithoutASecondRouter` checks the message.
