# long-path-is-left-out-unsaid

State: not shown. Rank 2. Harm: wrong answer.

A file whose path has over 4,096 bytes is left out of a published folder with no warning, and copies call themselves up to date.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It was seen once, on real routers.

**Cause, from reading.** `findings.add` passes over any name that `edition.ValidName` refuses, and notes nothing.

**Why no test shows it.** Nobody has tried to write one yet.
