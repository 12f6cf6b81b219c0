# crowd-exceeds-one-leg

State: open. Rank 3. Harm: availability.

When a crowd asks a site for more different answers than its one path into the mesh carries, pages are late or refused, although its router has room on other links. Large downloads at the busiest sites suffer first.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** With 300 real routers, 1,537 pages failed after one of two holders died. At the main workload's rate, 2.3% of downloads of 1 MiB and 12.5% of 5 MiB took over 60 s. Neither was measured again.
The audit's plan `rough` with the seed 726796811 had 11 such refusals among 7,625 requests, after 28 to 31 s. The eight that it printed were of two sites on one router, whose pages took a median of 12 to 47 s then.
One of those sites had a second router, which answered far sooner. A refused visitor does not try that.

**Cause.** A site has one leg, which is as wide as its narrowest router.

**Fix.** In part: answers that repeat can come from [a depot](../depot.md), and those that a holder has no room for are [refused within 30 s](full-site-keeps-visitors-waiting.md).

With shared uplinks, tolls and a depot, `crowd-300` [keeps the promise of 30 s](../width-together.md#answers-by-the-near-herald) on three seeds if a few of its 1,000 documents are popular. If all are read evenly, a fetch was silent for 46 s.
In [`busy` among 9,000 simulated routers](../width-together.md#the-whole-load), the 30 busiest sites lose 34% of their downloads of 1 MiB with the defaults, and 99% of their pages take 20 s. With depots and wide legs they lose none, and take 1.8 s.

**Tried and failed.** [Nine wider designs](../crowded-sites.md) named more owners, or slowed pages.
A request that the site's program has already had cannot be refused, and took up to 124 s on a simulated leg of 1 Mbit/s that was asked for twice that. Putting all such requests first after 12 s made it 86 s.
But 129 of 400 pages were then whole within 30 s, against 146, and the test that some pages stay quick in an overload failed. [That wait has been ended](crowd-buries-written-answers.md) since.

**Test.** `node.TestACrowdIsServedWhileItsOwnerHasRoomOnOtherLinks`, in virtual time, which is expected to fail.

**A later sight.** [With shared uplinks](../members-homes.md), a fetch among 9,000 simulated routers got no byte for 35 s after one failure, although routes were repaired in 2 s. That may be this bug, and was not traced.
[Real routers](../where-the-time-goes.md) then showed silences of 32 to 36 s after all three lone failures, and failed 3% of their pages. Most waited at a few full routers that carried others' legs.
One cause is that a router's tunnels share its uplink unevenly: one sent 10 Mbit/s, while another got 1.8 and its pages waited 15 s.
