# backup-from-old-disk-drops-nicknames

State: fixed. Rank 2. Harm: lost data.

A routine backup on an old disk replaced the last copy of the nicknames that had been added since.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** A nickname that was missing on the same router counted as removed by the member, but an old disk has the same identity.

**Fix.** A backup replaces no file that has a nickname more, on any router.

**Cost.** After removing a nickname, the next backup to the same file needs `--force`, as after forgetting a site.

**Tried and failed.** Remembering removed nicknames was weighed, but would keep a trace of what the member has erased.

**Test.** The script `backup-keeps` of `internal/cli`.
