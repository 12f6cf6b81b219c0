# cancel-hits-another-folders-erasure

State: fixed. Rank 2. Harm: exposure.

`history erase --cancel` with a path in one folder also cancelled erasures in the site's other folders.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [Our fix](cancel-misreads-a-local-path.md) read the path against its own folder, but sent it to all. No release had that.

**Fix.** A path on this machine means only its own folder. One that lies in no published folder is refused, where it used to be read from the site's top and match nothing.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestACancellationByAPathOnThisMachineMeansJustThatFolder`.
