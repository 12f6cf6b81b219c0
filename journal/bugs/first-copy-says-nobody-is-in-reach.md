# first-copy-says-nobody-is-in-reach

State: fixed. Rank 3. Harm: availability.

A follower that has just joined can say that files were not copied because no other holder is within reach, although one is. The copy goes on by itself, at worst after about half a minute.

**Found by.** Its test, in one full run under the race detector, and [trials on busy routers](../holders-that-meet.md).

**Cause.** The copy learned what it should have a moment before it was told whom to ask, since a meeting counted only after its news had been merged. In those trials a follower's calls also kept leading back to itself.

**Tried and failed.** A hello that names the holder that it is for (commit 8ba200f6).

**Fix.** A holder is a source from its first message on. If no pick leads to it, the copy [asks within the meeting](../bytes-in-meetings.md).

**Test.** `holders.TestAFirstCopyNamesNoProblem` and `holders.TestAFollowerRelaysAndCopiesThoughEveryPickLeadsBackToItself`.
