# hashing-makes-in-step-early

State: fixed. Rank 3. Harm: wrong answer.

After the first holder has spent some seconds hashing a large file, `status` and `holder list` can call a follower "in step" 2 to 3 s before it has an edit. That lasts for up to about 40 s, even if the folder is small again.

**Found by.** An independent test of the fix for [in-step-after-one-slow-walk](in-step-after-one-slow-walk.md), by a model.

**How it showed.** A sparse file of 12 GiB lay in a folder of one page for about 7 s, while `holder list` was asked three times, and was then deleted. For 20 s and more, each edit was called "in step" at once: 9 edits of 9 in 3 runs, and none of 3 without the trigger. The code from before that fix does so too.

**Cause.** A walk includes a wait of up to 2 s for hashes, and one of a second counts as slow. So two walks during one hashing make the folder count as too large to wait for, and `freshTag` looks no more until 20 times the last walk has passed, which gives the 40 s.

**Fix.** It went with [the new exchange](../holders-that-meet.md). No walk is remembered. "In step" is said only of a scan that began after the question and lacks no hash, and "checking" if that takes over 5 s.

**Test.** `holders.TestInStepIsTrueAfterALargeFileWasHashed`.
