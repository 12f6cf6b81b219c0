# restores-mostly-fail

State: not shown. Rank 3. Harm: availability.

Under faults, 401 of 591 runs of `wick history restore` failed because they could not be sure, and a time that was copied from its list failed too.

**Found by.** A review of the journal and the history, by a model, which found it in [the tests of histories](../history-tested.md) but on no list of bugs.

**Why no test shows it.** **Runs of real routers showed it,** and nobody has yet tried to write a test.
