# long-silent-friend-hides-a-rekey

State: limit. Rank 2. Harm: wrong answer.

A router that returns can send requests to a replaced or seized holder, if the only friend who knows of the newer claim stays silent for over 20 s. A replaced holder that returns can answer in the same way, until it hears of the claim.

**Found by.** It is what remains of [silent-friend-hides-a-rekey](silent-friend-hides-a-rekey.md).

**Cause.** A router waits only so long for a friend whose tunnel is down, and then goes on without it.

**Fix.** There is none while one router's failure may not stop another. Take two meshes that differ only in that the silent friend is off for good in one, and knows of a rekey in the other. The returning router receives the same packets in both, so it acts alike in both. If it ever reads in the first, it sends a request to the old holder in the second.
The reader can thus do nothing more, and neither can the old holder, which has not heard either and may be seized. Only the rekey could still wait, and it has two ways to do so. Both were argued, and not built.

| The rekey counts as saved only when | Why not |
| --- | --- |
| The old claim's lease has run out | A seized holder must not be able to renew it, so that takes the owner's key. A site would then stop whenever its owner is away, although a second router holds it |
| Most of the mesh has it, and readers wait for most of the mesh | No router can count the mesh, since doors cost nothing to make. One friend's failure would also stop all reading on the smaller side |

**Elsewhere.** A split of the mesh has the same effect for as long as it lasts.

**Cost.** None.

**An attempt to refute this.** A model that had not written the argument looked for anything that the returning router could have besides its friends' packets. The sealed copy that friends keep is its own past, and so lacks the rekey too. Asking far doors needs a route to them, and if one led to a router that knows, the claim would have come by it. Both meshes still look alike, so the argument stands.

**Tried and failed.** Waiting for every friend without a limit ended the bug in simulation. A router with one friend that was off or stalled then did not catch up, and two tests of that promise failed. Catching up again when a late friend comes would not help, since the requests leave before that.

**A limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md), and wick now claims only what it can know.

**Test.** `directory.TestAFriendThatIsLongSilentIsHeardFirst` is expected to fail.
