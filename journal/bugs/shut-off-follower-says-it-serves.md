# shut-off-follower-says-it-serves

State: fixed. Rank 3. Harm: wrong answer.

A follower whose claim had been replaced had `serving` in its JSON status. A takeover went by that, and so took its copy for current.

**Found by.** An independent test of followers, by a model.

**Cause.** The status asked only whether another holder was ahead, and a follower that is shut off meets none.

**Fix.** It also asks whether the block is held.

**Cost.** A takeover on such a router pauses the copy, and says that it may be out of date.

**Test.** `holders.TestAFollowerThatIsShutOffDoesNotSayThatItServes`.
