# slow-walk-delays-untold-edit

State: fixed. Rank 3. Harm: wrong answer.

In a folder that takes over 5 s to walk, a second router could show the version before an unreported edit for three such walks.

**Found by.** What was left of [untold-edit-waits-for-whole-scan](untold-edit-waits-for-whole-scan.md).

**Cause.** Only a walk finds such an edit, and it may just have passed the file.

**Fix.** Where a walk takes over 3 s, a follower has the first holder look at each page that is asked for. If that has changed, the reader waits for a scan. A list and a status always make one.
A file that nobody asks for is still copied only after a walk. No design finds an unreported edit without looking at each file, and nobody is told meanwhile that it has arrived. If the first holder fails first, it is [an edit that was never published](follower-alone-serves-old-files.md).

**Cost.** In such a folder, each page from a follower takes one more round trip, a changed one up to two walks, and any up to 8 s just after the first holder has failed. A reader can time whether that is up.

**Tried and failed.** Nothing else was built. Walks side by side would only move the bound.

**Test.** `holders.TestAnUnreportedEditArrivesInTimeHoweverLongAWalkTakes`, in which no walk comes at all.
