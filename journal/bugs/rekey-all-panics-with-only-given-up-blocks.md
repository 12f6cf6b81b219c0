# rekey-all-panics-with-only-given-up-blocks

State: fixed. Rank 2. Harm: crash or hang.

`wick rekey --all` ended in a panic if every block was given up. The claims were saved, but the advice for a seizure was never shown.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A message took the name of the first block that is served, also when there was none.

**Fix.** It does so only if there is exactly one.

**Cost.** None.

**Test.** The script `give-up` of `cmd/wick`, which panicked at that command without the fix. The finder's script passed once with its trigger and once without.
