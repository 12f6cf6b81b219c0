# follower-finds-old-disk-late

State: fixed. Rank 3. Harm: wrong answer.

If the first router returns on a disk from before it invited its second, that one can take 25 seconds to find it, or up to 4 minutes after it has been alone for an hour. Meanwhile readers can get pages that you have since changed or deleted. Wait until `wick status` shows the second router.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** On a busy machine an edit took over 30 s in 6 runs of 18, and once had not arrived after 130 s.

**Cause.** There are two. The follower closed its stream to the failed holder in the ordinary way, so that went on trying to deliver its end, with the invitation's pass. The old disk ignored each of those hellos, and heralds then passed it over for 3 s, just until the next. So nearly every look led back to the follower. And a follower that has long been alone looks only every 1 to 2 minutes, while a first holder calls only followers that it knows of.

**Fix, in part, in 0.4.0.** A follower resets its streams to the holder that it has followed. On six real routers, with the edit 10 s after the return, it took over 15 s in 5 runs of 12 before, and 54 s in one of those. Now it took at most 15.0 s in 24 runs.

**Tried and failed.** Showing the invitation in only every eighth look did not help by itself: 11 runs of 24 took over 15 s. A router that starts on a copy could call with the holders' pass. That was not built, since every such router would then visit its own sites just as they return, which helps to tell where they are.

**Fix.** It went with [the new exchange](../holders-that-meet.md). A follower that has the current claim always looks with the holders' pass, which an old disk admits too, and pauses for at most 15 s.

**Test.** `holders.TestAFollowerThatWasLongAloneSoonFindsAFirstHolderThatHasForgottenIt` and `holders.TestARunningFollowerSoonFindsAFirstHolderThatHasForgottenIt`.
