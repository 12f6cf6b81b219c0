# owner-of-3000-sites-exceeds-its-budget

State: not shown. Rank 3. Harm: availability.

An owner of 3,000 sites took 134 MiB, where the budget is 128, and a new owner of 300 used up to half a core for ten minutes.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It was seen once, on real routers.

**Cause.** The memory is not traced. From reading, the time goes to slot keys.

**Why no test shows it.** Nobody has tried to write one yet.
