# router-vanished

State: not shown. Rank 2. Harm: crash or hang.

In one run of the audit's plan `crowds`, a router's process was gone, and no log said why.

**Found by.** A review of the journal and the history, by a model, which found it in [that plan's entry](crowds-plan-fails.md) but on no list of bugs.

**Why no test shows it.** It was seen once, and left nothing to go by.
