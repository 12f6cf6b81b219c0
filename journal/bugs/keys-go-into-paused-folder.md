# keys-go-into-paused-folder

State: fixed. Rank 3. Harm: exposure.

`wick backup` wrote keys into the folder of a paused site, from which readers could fetch them once it was resumed.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** The check looked only at ports that were not paused.

**Fix.** It looks at all.

**Cost.** None.

**Tried and failed.** Nothing else was tried.

**Test.** The script `backup-keeps` of `internal/cli`.
