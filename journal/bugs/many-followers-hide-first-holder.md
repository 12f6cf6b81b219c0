# many-followers-hide-first-holder

State: fixed. Rank 2. Harm: availability.

With seven followers that pass visitors on, readers who had asked while the first holder was away took up to 39 s to find it again, or failed.

**Found by.** An independent test of the fixes to connections, by a model.

**How it showed.** After an absence of 12 s, between 1 and 9 of 80 readers got no page. With one follower all had it within 8 s.

**Cause.** Each Elsewhere moves a stream on by one pick, and a new stream backed off by up to 8 s after each. A round of eight then outlasted the proxy's wait.

**Fix.** New streams get the shorter gap that resuming ones had, which is about 2 s.

**Tried and failed.** Nothing.

**Cost.** While every holder sends visitors on, each waiting stream sends up to four times as many hellos, within its link's window.

**Test.** `session.TestANewStreamSoonFindsTheOneHolderOfManyThatWouldServeIt` fails without the fix. The finder's script passed twice with its trigger, with a last page after 15 and 18 s, and once without.
