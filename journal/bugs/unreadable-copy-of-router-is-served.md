# unreadable-copy-of-router-is-served

State: fixed. Rank 1. Harm: exposure.

During a disk fault or a shortage of descriptors, a copy of a router's directory inside a published folder might have been served, with its keys.

**Found by.** A reading of the code, by a model.

**How it showed.** It was not seen on a real router. A test shows that the check passed when its look-ups failed.

**Cause.** Such a copy is known by two files in it, and any failure to find them counted as their absence.

**Fix.** Only an error which shows that there is no such file counts. Any other refuses the request.

**Elsewhere.** Following a symbolic link and choosing a front page also took faults for absence, and no longer do.

**Test.** `folder.TestAFolderThatCannotBeToldFromARoutersIsNotServed`, which fails when errors count as absence.
