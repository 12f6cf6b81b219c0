# stop-outruns-a-busy-follower

State: fixed. Rank 3. Harm: availability.

If you stop a site's first router while a distant second one is still copying a large file, downloads of other files are reset, a second or two before that router steps in.

**Found by.** An independent test of holders under faults, by a model.

**How it showed.** Over links of 150 ms, none of 4 downloads finished after SIGTERM. Both of 2 did after SIGKILL, and with a follower that was in step. 0.3.1 reset them too.

**Cause.** A reader whose holder has stopped gives another three timeouts, usually 3.75 s. A follower that is behind sends readers elsewhere until it has looked for the others, which took 5.4 to 6.2 s.

**Fix.** A reader whose holder has stopped asks again for 25 s, as long as some holder answers Elsewhere. A holder that is itself stopping has an outcome of its own, so that a site's only holder does not keep its readers waiting.

**Test.** `fetch.TestTheProgramGetsOneWholeAnswerOrABreak` has a holder that is late, and fails without the fix. `session.TestASearchSaysWhyItHasFailed` has the outcomes. `e2e.TestAReaderWaitsForAFollowerThatIsBusyCopying` plays the story, but its follower steps in too soon to need the wait.
