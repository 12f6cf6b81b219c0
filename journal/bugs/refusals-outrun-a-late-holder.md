# refusals-outrun-a-late-holder

State: fixed. Rank 2. Harm: wrong answer.

If a site's program ran on only one of its two routers, readers were told that the port is closed while that one was out of reach, even for a moment.

**Found by.** Reading, after [the same fault of folders](holder-without-disk-refuses-readers.md).

**Cause.** A herald that could not reach a holder gave its hellos to another, whose refusals then stood for both.

**Fix.** After a refusal, the reader tells heralds to ask only the holder that each pick names. One that is out of reach is then silent, and [a silent pick is waited for](lone-follower-resets.md).

**Cost.** A wish to a herald has one more byte. While one of a site's routers is off, a closed port is reported after 45 s, and as unreachable. That lasts until its guard forgets it, after one to three days. So any reader can see that one is off, which before took a changed router that reads the heralds' notices.

**Test.** `e2e.TestAPortIsNotCalledClosedWhileItsOnlyHolderIsOutOfReach`. It replaces a test of package `session`, whose stand-in for heralds always passed a holder over.
