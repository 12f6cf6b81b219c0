# slow-walk-delays-untold-edit

State: open. Rank 3. Harm: wrong answer.

In a folder that takes over 5 s to walk, an edit that the system cannot report may take three such walks to reach a second router.

**Found by.** What is left of [untold-edit-waits-for-whole-scan](untold-edit-waits-for-whole-scan.md).

**Cause.** Only a walk finds such an edit, and it may just have passed the file. Walks take at most half of the time, so that reported edits do not wait behind them.

**Tried and failed.** Nothing was built. Walks side by side would move the bound by the number of cores. A status and a list make their own whole scan, so "in step" stays true.

**Test.** `folder.TestAnUnreportedEditArrivesInTimeHoweverLongAWalkTakes`, which is expected to fail.
