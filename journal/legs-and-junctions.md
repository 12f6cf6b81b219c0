# One probe, one junction and one team in place of `hide`

**Partly gone:** [only the reader retries](only-the-reader-retries.md) now, and [polls](polls.md) replaced self-tests.

**Problem.** `hide` (last at 70a1e4c) had 66 named durations and seven detectors of a bad path. Most existed because owners could answer
trouble by signing beacons, which made more trouble. With heralds named in a directory, no failure needs a beacon, so the package was written
again (55dac13) and not pruned.

## What replaced what

| Now | Before | Why it is enough |
| --- | --- | --- |
| A probe: a branch of zeros that is echoed under the mask | Keepalive silence, echoes, cuts, trouble, shunning | A dropper cannot tell it from a session, or forge it |
| A ping sent after a late probe | `slowness`, `turmoil`, `hasty`, `listenOn` | A slow mesh keeps order and a dropper does not, so no clock has to decide |
| A junction | Herald splices, guard splices, detours | Entry, herald and guard all pass one hello on and join what comes back |
| A team | The guard list, its backup and its decoys | Guards and entries follow the same rules |
| Counting sessions under way on a leg | Fillers and gauges | Sessions on a slow path last longer |

The self-test stayed, since nothing else shows an owner a guard that passes no sessions. It now goes through the standby, so the guard cannot pass
only the tests. The price is that the standby learns one block.

## Options that were not taken

- **Receipts on the leg's own channel** for every branch. They need no wrapper, but a router that drops only the data coming back passes them all.
- **One second leg for each pair of guard and herald.** It would make a router with 10,000 blocks cheap, and would show a herald which blocks share a guard.
- **No second legs:** the herald opens a flow to the guard for each session. Then every herald knows the guard.
- **Sealing tethers from the guard,** as 0.1 did. With heralds in the open, the set of doors names the block anyway.
- **A standby that is always tethered.** It doubles the 200,000 second legs and the doors that know an owner's blocks. It was not built. Failing over takes about a second more without it.

## What went wrong

- **A guard that was also a herald** took the tether as a herald, so its copy of a hello bypassed the guard's. The holder closed the second copy, the herald
  took that for a dead holder, and 3 of 20 requests reached both holders. A guard now keeps a second leg even to itself.
- **"Late" alone moved owners to their standby** in a mesh with 1 s hops: 45 new legs beside 24. A late leg is now passed over only when another answers quickly.
- **Replies could hold an entry down.** A site that ignored every first hello could walk a reader to its second friend at once. Replies now only reorder entries.
- **That left readers with no way out.** With 15 hostile routers of 300 running a third of the doors, 72 of 2,742 pages failed, all at about ten readers.
  Swapping entries behind the first hop gave 51. Trying the second friend once no site has answered for about ten hellos gave 0. A site that stalls its only reader for that
  long can bring this about, and we chose access.
- **A router that passed the first 2,000 bytes of each branch** passed every probe, and one of 40 cost 51 of 265 pages. After a stall the probe is now as long as a page (5d9d5c4).
  With 15 of 300 there were still 5 to 53 failures, because each rescue was answered and so reset the count of failures. Counting stalls, and more doors, gave 1 and 9 on two seeds.
- **A black hole as first hop** is the best route to every door, so every new guard lay behind it: 17 to 22 failed pages. A team with no hope now draws behind any feasible friend: 0.
- **Rotating heralds by the count of failures** resonated with rotating entries, and one entry always got the same herald. Retries now shuffle.

## What a second reading found

Each of these has a test that fails before d9dda16. Six hundred random histories of faults had shown none of them.

- **A herald could find the guard.** A second leg's name came from the tether alone. The herald could put the tether at each door in turn, and only the guard came back under the old name.
- **A holder answered for any of its tethers on any leg,** so a door that a herald had shown one could ask its guest whether it held that block.
- **Two reactions skipped the padding** that 0.1 gave them: the answer to a first welcome, and the close of a silent branch.
- **Junctions outlived their flows** when both ends closed with bytes unread. Ending a junction with two closed sides was not enough, since two in a row each waited for the other to read.
- **A late probe that came together with its pong** was used up unnoticed, and its leg was never used.
- **Bounds for each guest bounded nothing,** as guests are free. Queued calls now have a bound for each link, and remembered hellos one for the door. A sweep sorted all of a guest's tethers for 19 bytes.

On `crowd-300` with ideal links, the median page took 1,016 ms before and 1,019 after, and none failed in either run.
- **A router that lured the routes to all eight heralds of a block** kept a few of its readers out for 30 s (`crowd-300`, seed 2), while the owner saw every herald reachable. A hello that follows four failed
  ones now brings in the fallback heralds (7cafba6), and the longest outage was 5.7 s. That also fired in a mesh that was only slow, so the owner now probes its leg first. The lure was not tried again after that.
- **A big owner lost 2,273 of 18,000 tethers for good.** They reached the guard before their records had made its room grow. The guard now asks again. With 10,000 blocks on real routers, the slowest ping after the
  first hop's death was still 1.6, 9.2 and 22.9 s on a very busy machine. In virtual time, with 6,000 blocks, it is 2.1 s.
