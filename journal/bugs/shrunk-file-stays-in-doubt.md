# shrunk-file-stays-in-doubt

State: fixed. Rank 1. Harm: wrong answer.

A page that a rebuild had shortened gave 503 for good, in spite of further edits, if no router had the longer version. A restore to that time gave an older version and reported success.

**Found by.** An independent check of a record of readers' requests, by a model, in one of five runs under faults. A script then showed it in three of three: while the second router is off, a page is lengthened, the first router stops, and the site is built anew with that page a little shorter.

**Cause.** A shorter file may be a restore that broke off, so `folder/truncated.go` compares it with the longer version at another holder. It took "nobody has it" for "nobody is within reach", and tried again at each scan.

**Fix.** A relay now tells the two apart. Once every follower has said that it lacks the longer version, the shorter file is published, as it is at a site without followers. A restore now names the files that were in doubt, and fails.

**Tried and failed.** To end the doubt at any write that the router watches was considered, and not built. A restore that is still running looks the same, and the rule above covers the case without it.

**Elsewhere.** While a follower is off, the doubt stays, since it may have the longer version. `wick status` names the file, and `wick confirm` ends it.

**Test.** `e2e.TestARebuiltPageIsServedIfNoRouterHasTheLongerOne` gets 503 without the fix. `history.TestARestoreNamesAFileThatWasInDoubt` has the restore.
