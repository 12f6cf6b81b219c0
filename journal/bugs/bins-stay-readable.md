# bins-stay-readable

State: open. Rank 3. Harm: exposure.

A text that you withdraw stays readable for 30 days at a second router, and for good in the bin of a mirror or a restore.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of histories](../history-by-evidence.md) but on no list of bugs.

**Cause.** Copies keep what they replace, so that an accident loses nothing.

**Weighed.** A second router could seal each version at once. But mending an old disk, and every restore, would then need the phrase, and a member who has lost that would lose those versions. A mirror's bin is its reader's own. `wick history erase` removes a text sooner. Nothing was built.

**Test.** `e2e.TestAWithdrawnTextIsNotLeftReadableAtASecondRouter` is expected to fail.
