# bins-stay-readable

State: not shown. Rank 3. Harm: exposure.

A text that you withdraw stays readable for 30 days at a second router, and for good in the bin of a mirror or a restore.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of histories](../history-by-evidence.md) but on no list of bugs.

**Cause.** Copies keep what they replace, so that an accident loses nothing.

**Why no test shows it.** Nobody has tried to write one yet.
