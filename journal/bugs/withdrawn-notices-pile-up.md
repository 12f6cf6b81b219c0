# withdrawn-notices-pile-up

State: not shown. Rank 3. Harm: availability.

A router's `state.json` grows by about 100 bytes for each notice of a withdrawal, and never shrinks.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It was seen once, on real routers.

**Cause.** Nothing takes a notice out of `withdrawn` once it has been published.

**Why no test shows it.** Nobody has tried to write one yet.
