# wrong-pass-reads-pages

State: open. Rank 1. Harm: exposure.

Until a site has revoked a link, somebody who has had a whole link to it can fetch a page with a link that the owner never gave out, or that an old disk has forgotten.

**Found by.** The audit's probe with a wrong pass. It was then changed to send a cookie, which makes the holder ask for the pass, and so it no longer shows this.

**Cause.** A first request proves only [the common pass](../common-pass.md), which the link's secret gives. The link follows, but the answer does not wait for it.

**What it does not allow.** No part of a link gives the secret. Any revocation changes the common pass, also at an old disk that has never had the revoked link, since the mesh has a count of revocations.
So it takes a whole link that has not been revoked.

**Tried and failed.** Nothing was built. These were thought through:

- A check that all true passes meet, and that goes into the common pass. It would stop a pass that is changed at random, and so pass the probe, but whoever has the secret could still meet it.
- Any other proof that all links share. It follows from each link, so it has the same fault.
- The link's own pass under the slot's key. A recording and a seizure would then show who has read.

**What to try.** An inner gate for every block, so that the common pass needs a key that only listed passes open. A first page then goes to a herald and back once more, so its price on the main job must be measured.

**Test.** `node.TestTheTrueSecretWithAWrongPassReadsNothing` is expected to fail.
