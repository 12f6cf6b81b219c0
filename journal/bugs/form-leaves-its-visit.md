# form-leaves-its-visit

State: fixed. Rank 3. Harm: availability.

A request with a body never joined its visit, so under a secret link every form took three round trips in place of two.

**Found by.** Timing each way into the mesh, by a model.

**Cause.** Announcing the body's length started the connection, before its first bytes had said how it may open.

**Fix.** The length waits for the first write.

**Test.** `e2e.TestAFormGainsFromItsVisit` fails without the fix.
