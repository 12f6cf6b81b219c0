# mirror-enters-a-missing-published-folder

State: fixed. Rank 2. Harm: exposure.

A mirror was written into a published folder that was missing just then.

**Found by.** An independent test of the first fix of [mirror-republishes-a-secret-site](mirror-republishes-a-secret-site.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** Nothing counted as lying within a missing folder.

**Fix.** Such a folder counts where it would be made again.

**Test.** `cli.TestScripts`, in `mirror-published`.
