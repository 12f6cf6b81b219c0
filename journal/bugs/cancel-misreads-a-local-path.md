# cancel-misreads-a-local-path

State: fixed. Rank 1. Harm: lost data.

At a site with several folders, `history erase --cancel` could misread a file's path on this machine, cancel nothing, and report success.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [Our fix that has it reach every folder](cancel-misses-an-unpublished-folder.md) read the path against the last folder alone. No release had that.

**Fix.** It is read against the folder in which it lies.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestACancellationTakesAPathInAnyOfTheSitesFolders`.
