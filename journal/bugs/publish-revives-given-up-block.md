# publish-revives-given-up-block

State: fixed. Rank 1. Harm: exposure.

Publishing a folder whose block had been given up brought that block back, so everybody who had an old link could read again.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** `publish` reuses a block that already has the very folder. A given-up block keeps its list of ports, and so matched.

**Fix.** A given-up block never matches. The folder gets a new block, and the command says how to ask for the old link.

**Cost.** Whoever wants the old link adds `--as NAME`.

**Test.** `internal/cli/testdata/give-up.txtar`, with real routers, which fails on the code before the fix. The finder's script was lost before it could be run again.
