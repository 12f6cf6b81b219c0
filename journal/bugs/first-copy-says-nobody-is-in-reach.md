# first-copy-says-nobody-is-in-reach

State: open. Rank 3. Harm: availability.

A follower that has just joined can say that files were not copied because no other holder is within reach, although one is. The copy goes on by itself, at worst after about half a minute.

**Found by.** Its test, in one full run under the race detector, and [trials on busy routers](../holders-that-meet.md).

**Cause.** Not traced. By reading, the copy can learn what it should have a moment before it is told whom to ask. In those trials a follower's calls also kept leading back to itself.

**Tried and failed.** A hello that names the holder that it is for (commit 8ba200f6).

**Test.** `holders.TestAFirstCopyNamesNoProblem` names this bug when it sees that message, and fails on any other.
