# hashing-makes-in-step-early

State: open. Rank 3. Harm: wrong answer.

After the first holder has spent some seconds hashing a large file, `status` and `holder list` can call a follower "in step" 2 to 3 s before it has an edit. That lasts for up to about 40 s, even if the folder is small again.

**Found by.** An independent test of the fix for [in-step-after-one-slow-walk](in-step-after-one-slow-walk.md), by a model.

**How it showed.** A sparse file of 12 GiB lay in a folder of one page for about 7 s, while `holder list` was asked three times, and was then deleted. For 20 s and more, each edit was called "in step" at once: 9 edits of 9 in 3 runs, and none of 3 without the trigger. The code from before that fix does so too.

**Cause.** A walk includes a wait of up to 2 s for hashes, and one of a second counts as slow. So two walks during one hashing make the folder count as too large to wait for, and `freshTag` looks no more until 20 times the last walk has passed, which gives the 40 s.

**Fix.** None. It was found shortly before the release, and nothing was built. Left to try: leave the wait for hashes out of a walk's time, or count no walk as slow whose list still lacks hashes.

**Test.** `holders.TestInStepIsTrueAfterALargeFileWasHashed`, which is expected to fail. Hashing takes no virtual time, so walks of 2 s stand in for it, and a fix must have them say that they waited for a hash.
