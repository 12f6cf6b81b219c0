# mixed-load-fails

State: not shown. Rank 2. Harm: availability.

Under a mixed load with faults, 19 requests failed or waited up to 45 s at a site that was cut off and starved, and three were reset after over 40 s.

**Found by.** A review of the journal and the history, by a model, which found it in [a check of 0.7](../second-check-of-0.7.md) but on no list of bugs.

**Cause.** Not traced. The resets may be [those of a restarting program](restarted-program-is-never-asked-again.md).

**Why no test shows it.** **Runs of real routers showed it,** and nobody has yet tried to write a test.
