# large-directory-is-slow

State: not shown. Rank 3. Harm: availability.

With 830,000 records in the mesh, a router on an empty disk needs 445 s and 208 MiB for its first page.

**Found by.** A review of the journal and the history, by a model, which found it in [the figures](../../docs/performance.md) of 0.7.0 but on no list of bugs.

**Why no test shows it.** It was measured, but a directory of that size is too slow for a test.
