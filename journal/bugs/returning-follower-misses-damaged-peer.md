# returning-follower-misses-damaged-peer

State: fixed. Rank 1. Harm: wrong answer.

A follower that returned served old pages beside one with later files, if somebody had edited any file in that one's copy.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** About half of the answers were the old page.

**Cause.** A copy that is damaged, or slow to look through, gives no tag. That meant both "cannot be copied from" and "is not ahead".

**Fix.** Rank goes by numbers alone, and the tag decides only whether files can be copied.

**Elsewhere.** Followers also rank each other beside a first holder that has lost its folder.

**Cost.** When the better follower fails, the other steps in after 5 to 8 s.

**Test.** `holders.TestAReturningFollowerLeavesReadersToOneThatCannotBeCopied`, which fails if rank needs a tag. The finder's script passed three times with its trigger and once without.
