# rekey-all-is-quadratic

State: not shown. Rank 3. Harm: availability.

`wick rekey --all` took 10 s to print the links of 300 sites and 80 s for 900, and had not ended after 150 s for 3,000.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It was seen once, on real routers.

**Cause, from reading.** `claiming.mainLink` reads the whole state for each site.

**Why no test shows it.** Nobody has tried to write one yet.
