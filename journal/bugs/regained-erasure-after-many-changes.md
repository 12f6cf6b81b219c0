# regained-erasure-after-many-changes

State: open. Rank 3. Harm: exposure.

An erasure that an old disk has got back from friends can leave versions, if over about 300 files of its path changed while a second router was off. The command has exited with 3, and the status asks for it again.

**Found by.** What is left of [regained-erasure-spares-some-versions](regained-erasure-spares-some-versions.md).

**Cause.** Each such name takes 16 bytes, and friends have little room. What does not fit is spared, since it may still have been the site's.

**Test.** `history.TestBriefsSpeakOfThousandsOfChangedNames` is expected to fail.
