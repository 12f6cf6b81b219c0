# silent-friend-hides-a-rekey

State: open. Rank 1. Harm: wrong answer.

A router that returns can send requests to a replaced or seized holder, if the only friend who knows of the newer claim stays silent for over 20 s, or for over 6 s if less than a third of the mesh lies behind that friend. A replaced holder that returns can answer in the same way, until it hears of the claim.

**Found by.** The project's own audit, and a review of its known limits by a model.

**How it showed.** Five real routers stood in a line, and the reader in the middle was off during a rekey. The friend that knew was paused for 15 s after the reader's start, and 31 requests reached the old holder. With a pause of 2 s, none did.

**Cause.** A router waits only so long for a friend whose tunnel is down, and then goes on without it.

**Fix.** In part. News that only a silent friend has must lie in a part of the mesh that no other friend reaches. So while over a third of the doors that the router last reached have no route, it waits 20 s for such a friend, and not 6. That leaves 10 of the 30 s in which routes must work again.

The rest has no fix while one router's failure may not stop another. Take two meshes that differ only in that the silent friend is off for good in one, and knows of a rekey in the other. The returning router receives the same packets in both, so it acts alike in both. If it ever reads in the first, it sends a request to the old holder in the second.
The reader can thus do nothing more, and neither can the old holder, which has not heard either and may be seized. Only the rekey could still wait, and it has two ways to do so. Both were argued, and not built.

| The rekey counts as saved only when | Why not |
| --- | --- |
| The old claim's lease has run out | A seized holder must not be able to renew it, so that takes the owner's key. A site would then stop whenever its owner is away, although a second router holds it |
| Most of the mesh has it, and readers wait for most of the mesh | No router can count the mesh, since doors cost nothing to make. One friend's failure would also stop all reading on the smaller side |

**Tried and failed.** Waiting for every friend without a limit ended the bug in simulation. A router with one friend that was off or stalled then did not catch up, and two tests of that promise failed. Waiting 20 s whenever any door is missing was not built: in a large mesh some always are, so every start and every waking beside a friend who is off would take that long. Catching up again when a late friend comes would not help, since the requests leave before that.

Waiting 20 s for every friend that is down was built (16ceafb6), and ended the case of a 15 s pause in its tests. It was undone, because it broke the 30 s in which a reachable site must answer. The returning holder then needs about 2 s for its guards, and readers who were told that it is away try only every 8 s. In four runs of the plan `followers`, with eight cores each, the slowest first byte took 18, 21, 28 and 30.04 s, against 7 to 12 s in earlier runs. Some requests that began just before the holder's return ended 36 s after it. The wait also moved the timing of two fault tests.

**What to try.** Have a guard tell its waiting readers that the holder is back, and then restore that commit.

**Elsewhere.** A split of the mesh has the same effect for as long as it lasts. A router with an empty disk remembers no doors, and waits 6 s. [stalling-friend-delays-the-start](stalling-friend-delays-the-start.md) is the other side of the same wait.

**Cost.** A router that starts or wakes with a friend off, and with over a third of the mesh gone, neither reads nor serves for 20 s in place of 6.

**An attempt to refute this.** A model that had not written the argument looked for anything that the returning router could have besides its friends' packets. The sealed copy that friends keep is its own past, and so lacks the rekey too. Asking far doors needs a route to them, and if one led to a router that knows, the claim would have come by it. Both meshes still look alike, so the argument stands.

**Test.** `node.TestAReturningRouterWaitsForTheSilentFriendBehindWhomMuchOfTheMeshLies` and `directory.TestASilentFriendIsWaitedForWhileMuchOfTheMeshIsMissing` fail without the fix. `directory.TestAFriendThatIsLongSilentIsHeardFirst` is expected to fail. The five routers in a line now send no request to the old holder.
