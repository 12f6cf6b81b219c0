# restored-router-passes-for-the-only-one

State: fixed. Rank 2. Harm: exposure.

On a router that was restored from a backup, `wick unpublish` reported plain success while the lost router's second router went on serving the folder.

**Found by.** A model that [did a writer's jobs from the manual](../a-writers-jobs.md).

**How it showed.** The command said "Unpublished", and a reader then fetched an essay by the main link. Reading the code showed a like case: `wick rekey --all` there passed over sites that were made after the backup, so a thief kept those.

**Cause.** A restored router serves beside the one that made the backup, with ports of its own. That router's followers do not follow it, and only a rekey shuts them off. Only `wick restore` hinted at this.

**Fix.** Every command that takes a port off such a site says that this holds only here, and names the rekey. `rekey --all` looks for the phrase's other sites in the directory, and counts those that it has left.
Neither fails, since two routers may be meant to serve different things, and a site may have been forgotten on purpose. A script therefore sees no difference.

**Test.** `e2e.TestARestoredRouterSaysWhatItLeavesToOthers`.
