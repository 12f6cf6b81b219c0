# late-noticed-snapshot-shortens-a-lapse

State: fixed. Rank 3. Harm: wrong answer.

If a second router met a first router whose snapshot had yet to be noticed, a restore to the lost time might report success without that time's changes.

**Found by.** An independent test of [the fix for lost routers](restore-trusts-a-lost-laptops-gap.md), by a model, from reading.

**Cause.** The first holder then still speaks for the folder, so the lapse that it begins a moment later would not reach back.

**Fix.** There are no lapses. A time counts as sure only if the follower was in step, or the edition and the signpost are the same at both ends of its absence. A first holder vouches for nothing until it has heard its friends: [History by evidence](../history-by-evidence.md).

**Cost.** None.

**Tried and failed.** The old code was never made to show it, in one run each with a snapshot of a stopped router and of a running one.

**Test.** `holders.TestAnAbsenceIsSureOnlyIfNoSignpostWasPostedInIt`.
