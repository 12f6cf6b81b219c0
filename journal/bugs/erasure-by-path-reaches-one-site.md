# erasure-by-path-reaches-one-site

State: fixed. Rank 1. Harm: exposure.

If one folder was published as two sites, an erasure by its path exited with 0 and reached only the first. So did a cancellation.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** The command took the first site that had the path.

**Fix.** A folder's path stands for every site that publishes those files, also from a folder above or below. With a site's name, the command erases there, names the others, and fails.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnErasureByPathReachesEverySiteThatPublishesItsFiles`.
