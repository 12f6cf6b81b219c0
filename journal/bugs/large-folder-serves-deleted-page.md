# large-folder-serves-deleted-page

State: fixed. Rank 2. Harm: wrong answer.

With a very large folder, a follower served a deleted page for well over 15 seconds, and `status` called it "in step" meanwhile. If you switched the first router off on that word, the page stayed up.

**Found by.** A stress test with many files, by a model.

**How it showed.** The folder had 150,000 files with long names. In four rounds a deleted page was served for 18 to 39 s, and the follower was called in step for 13 to 34 s. With 1,500 files those were 4 s and 0 s.

**Cause.** Each question of a follower had the folder walked, so a walk's result was kept for 20 times as long as it had taken. Two such old results that agreed counted as fresh.

**Fix.** It went with [the new exchange](../holders-that-meet.md). The first holder watches its folder and tells each change. "In step" is said only of a scan that began after the question.

**Test.** `holders.TestInStepIsTrueAfterOneSlowWalkAndStillSaidOfALargeFolder` and `holders.TestAFollowerIsNotInStepByAnEarlierScan`.
