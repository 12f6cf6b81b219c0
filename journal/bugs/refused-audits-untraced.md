# refused-audits-untraced

State: not shown. Rank 3. Harm: checks.

CI's audit failed twice before 0.7.0, and neither failure is tied to a plan.

**Found by.** A review of the journal and the history, by a model, which found it in [the record of CI](../quick-checks.md) but on no list of bugs.

**Why no test shows it.** The first run's log lost the plan's name, and none was noted for the second.
