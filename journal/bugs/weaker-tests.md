# weaker-tests

State: not shown. Rank 2. Harm: checks.

Six tests were loosened for 0.7.0, and the earlier form of the one on planted loss still fails for no known reason.

**Found by.** A review of the journal and the history, by a model, which found it in commits 2a188c73, 5d10e495, 37b44a21, 20409e90 and f11f21e0 but on no list of bugs.

**The others.** They are those of linked blocks, slow lines, a crowd's ways, one round trip, and a herald's forgotten tether.

**Why no test shows it.** It is a gap in the tests themselves.
