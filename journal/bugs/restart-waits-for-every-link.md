# restart-waits-for-every-link

State: fixed. Rank 1. Harm: availability.

If a router's sites have over about 7,000 links between them, and have each revoked one, none of them answers within 30 s of a restart.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**How it showed.** Sixteen sites with 750 readers each were down for 52 and 54 s. With no revocation, they were back in 2 s.

**Cause.** `block.gate` makes an opener for every link, one in 4 ms for the whole router, and stores none. A block has no tether until it has all its openers, and blocks take turns, so all finish last.

**Fix.** The router stores its openers in the file `openers`, and keeps them through a rekey. Those that it lacks are made beside the loop, as fast as the processor allows, for one block after another.

| Option | Why or why not |
| --- | --- |
| Tether with a short list, or none, until the openers are made | The tethers would then change at each restart, which shows that to heralds and links the sites |
| Store the finished lists | A rekey, or one more link, would need all openers again |
| Put the openers into `state.json` | Backups would have them too. But that format would change, and older releases would refuse it |
| **A file that may be deleted** | Chosen. It shows a seizure nothing, since the links lie beside it |

**Cost.** 48 bytes on the disk for each link of a site that has revoked one.

**What stays.** The first start after an upgrade or on an empty disk makes them all, which takes 2.1 ms for each (`BenchmarkOpener`). With over about 12,000 such links, that one start takes more than 30 s.

**Test.** `node.TestOnlyTheFirstStartWaitsForTheOpenersOfLinks` and `node.TestAnOwnerOfThousandsOfLinksAnswersSoonAfterItsStart`.
