# doctor-passes-files-that-stop-the-router

State: fixed. Rank 3. Harm: wrong answer.

`doctor` said that the files were fine when a damaged one kept the router from starting.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** For six damaged files it only told the member to start the router.

**Cause.** It read the member's files, and none of the router's own.

**Fix.** For a stopped router it reads those as a start does, and prints the same error.

**Tried and failed.** Nothing.

**Elsewhere.** `status` and the status page use the same examination.

**Cost.** None.

**Test.** `doctor.TestAFileThatStopsTheStartIsNamed`, which fails without the check. The finder's script passed in two runs, and in one with its trigger left out.
