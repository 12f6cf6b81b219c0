# late-noticed-snapshot-shortens-a-lapse

State: not shown. Rank 3. Harm: wrong answer.

If a second router meets a first router whose snapshot has yet to be noticed, a restore to the lost time may report success without that time's changes.

**Found by.** An independent test of [the fix for lost routers](restore-trusts-a-lost-laptops-gap.md), by a model, from reading.

**Cause.** The first holder then still speaks for the folder, so the lapse that it begins a moment later would not reach back.

**The try.** Restores were unsure, as they should be, after a snapshot of a stopped router and of a running one, in one run each. Neither had the follower come before the friends' news.
