# overwhelmed-guard-is-left

State: open. Rank 3. Harm: exposure.

Whoever knows a router's guard or entry, and can overwhelm it, makes that router use another. A site knows its readers' entries. Each change gives observers another chance.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model that had not written it. It is what is left of [a wider bug](flood-moves-guard.md).

**Cause.** A door that is overwhelmed looks like one that has failed, and after a failure a site must be back within 30 s.

**Tried and failed.** Nothing was built. A router that kept a silent entry or guard would be out for as long as any relay that has crashed.

**Test.** `node.TestASiteThatStallsAnEntryDoesNotMoveItsReader`, which is expected to fail. A pause stands in for the flood.
