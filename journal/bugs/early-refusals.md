# early-refusals

State: closed. Rank 3. Harm: wrong answer.

An inbox said that it was full three times before the audit had seen it fill.

**Found by.** [The audit of 0.5](../audit-0.5.md).

**Cause.** It is not known. The audit looks at a disk only once a second, so the fault may be its own. The same runs saw starved readers refuse connections early, which is [an open bug](starved-routers-refuse-and-reset.md).

**The try.** Nothing was run, for lack of time.

**Closed.** A later run had the same three early refusals, and there the cause was [the audit's own](audit-misses-a-nearly-full-disk.md). That this run had the same cause is an inference.
