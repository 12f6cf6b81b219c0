# silent-friend-hides-a-rekey

State: open. Rank 2. Harm: wrong answer.

A router that returns can send requests to a replaced or seized holder, if the only friend who knows of the newer claim stays silent for over 6 s. A replaced holder that returns can answer in the same way, until it hears of the claim.

**Found by.** The project's own audit, and a review of its known limits by a model.

**How it showed.** Five real routers stood in a line, and the reader in the middle was off during a rekey. The friend that knew was paused for 15 s after the reader's start, and 31 requests reached the old holder. With a pause of 2 s, none did.

**Cause.** A router waits 6 s for a friend whose tunnel is down, and then goes on without it.

**Fix.** None is possible while one router's failure may not stop another. Take two meshes that differ only in that the silent friend is off for good in one, and knows of a rekey in the other. The returning router receives the same packets in both, so it acts alike in both. If it ever reads in the first, it sends a request to the old holder in the second.

**Tried and failed.** Waiting for every friend without a limit ended the bug in simulation. A router with one friend that was off or stalled then did not catch up, and two tests of that promise failed. Catching up again when a late friend comes would not help, since the requests leave before that.

**Elsewhere.** A split of the mesh has the same effect for as long as it lasts. [stalling-friend-delays-the-start](stalling-friend-delays-the-start.md) is the other side of the same wait.

**Cost.** None.

**Test.** `directory.TestAFriendThatIsLongSilentIsHeardFirst`, marked as a known bug. The script failed on release 0.3.1, and fails now.
