# restore-republishes-a-secret-site

State: fixed. Rank 2. Harm: exposure.

`wick history restore` wrote one site's earlier files into a folder that another site published, whose readers then got them.

**Found by.** The search for the same mistake as in [mirror-republishes-a-secret-site](mirror-republishes-a-secret-site.md), by a model.

**Cause.** Nothing asked who publishes the folder.

**Fix.** The command refuses such a folder, unless it is the site's own.

**Cost.** To publish earlier files elsewhere, the member restores them and then moves them.

**Tried and failed.** Nothing.

**Test.** `e2e.TestNoRestoreWritesIntoWhatAnotherSitePublishes`.
