# tolls-may-name-more

State: not shown. Rank 3. Harm: exposure.

With tolls, two of the leak studies name about one more owner in a hundred, and one of them is at its bound.

**Found by.** A review of the journal and the history, by a model, which found it in [the leak studies of 0.7](../leaks-0.7.md) but on no list of bugs.

**Why no test shows it.** Nobody has tried to write one yet.
