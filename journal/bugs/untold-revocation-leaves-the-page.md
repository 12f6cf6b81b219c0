# untold-revocation-leaves-the-page

State: fixed. Rank 2. Harm: wrong answer.

A link that was revoked with no friend up vanished from Your sites, while a second router still accepted it.

**Found by.** An independent test of the home page in Chromium, by a model.

**Cause.** The card listed the links that the state has. The status counts the revocations that the mesh has yet to store, and only the Router tab showed that.

**Fix.** The list keeps a line for them, until the mesh has stored each and no second router may honour one. It has no reader's name, since the state keeps none for a revoked link.

**Cost.** None is known.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestARevocationStaysOnThePageUntilTheMeshHasHeardOfIt`, in Chromium and Firefox.
