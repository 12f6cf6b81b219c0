# Leaving a router that stutters, or whose line narrows

A router that dies costs pages a second. One that ran for 50 ms in every 2 s, or whose line fell to 0.3 Mbit/s, cost them up to a minute for as long as that lasted.
Late packets earned its tunnels patience, so they stayed up, and a link's cost knows only the least round trip and the declared uplink. Guards and entries on it were kept, since their probes came back.

## The result

Among 600 simulated routers with real tunnels, six ail. All 2,309 pages begin at least 30 s later. Each cell is one run, with the commands of [members' homes](members-homes.md#ailing-routers).

| The six routers | Before: failed; 99% | After |
| --- | --- | --- |
| Stop | 0; 2.12 s | 0; 2.11 s |
| Stutter | 0; 6.59 s | 0; 2.12 s |
| Narrow | 9; 19.3 s | 0; 2.13 s |

The last column is of the first design below, with fourteen pairs. Among 24 real routers with the final one, the busiest that holds no site ails while ten pages a second are fetched. These are the 500 pages that begin 30 to 80 s later, on three cores of a busy machine.

| It | Before: over 5 s; failed; 99% | After |
| --- | --- | --- |
| Stutters | 20; 0; 7.5 s | 0; 0; 0.7 s, and 0.5 in a second run |
| Narrows | 185; 72; 57.5 s | 0; 0; 0.7 s, twice |

The later build also had visit keys by default, which took the healthy median from 1.0 to 0.4 s. In the first 30 s of `narrow`, 67 and 42 of 300 pages still took over 5 s, and the last of them began before 20 s.

Study N was played once among 300 routers with `--tunnels`, where observers crowd each site. Its best analysis named 4.7% of 235 holders before, and 4.3% after, which is within the noise.
No router ailed in it, so what a real ailment shows of an owner has not been studied.

## What to do with such a router

A lossy link already gets [a handicap of 128](lossy-links.md), so an ailing one gets the same. All its friends give it, so its door is then far for the whole mesh. Draws and entries' races prefer near doors, and needed no change.
A guard or entry that is already drawn needed one rule: its leg ends while its route is that long and a sibling's is not. It is then a dead door to every other mechanism, and exposes its guest as a death does.
Holding it down in place of that was not built. The first guard keeps its tethers, and heralds would go on choosing them. With the handicap alone, a page through a stuttering entry still took 5.4 s in virtual time, and one through a narrow entry 2.3 s.

Nothing is handicapped unless another tunnel is sound, and has been for 3 s. A router that stutters itself finds all its tunnels ailing. So a mesh in which everybody is slow or starved changes no route.

## Knowing a stutter

| Option | Why it was or was not taken |
| --- | --- |
| Friends judge it by silences that outlast its working spells | An earlier trial ended the late pages in transit. But a full line makes such silences too, and so does the judge's own stall |
| **The router counts the ticks that it misses, and says so** | Ticks are due whatever the traffic. A liar gains nothing that it would not by failing |

At first a router told only friends whose tunnel was proven. A stutterer's often is not, and it was kept in two seeds of four.

## Knowing a narrow line

The sender's rate shows a narrow line for nothing, but only under load. A visitor could then load a site, and see whose metrics change. So pairs of packets go by the clock, at 0.23 GB a month for each friend.

| Design | Result |
| --- | --- |
| Fourteen pairs, one on each tick | Eight friends on a line of 64 kbit/s were not all up within 15 s. On an overflowing line, one tunnel's pairs always met the queue that another's had filled, and it counted as lossy in 4 seeds of 60, against none of 120 |
| No such pairs while packets are being lost | Still 6 of 100, and a full narrow line was kept for over 25 s |
| **Eight pairs that must be alike, a second apart, with tunnels in turn, and none in a sequence's first 10 s** | None of 60, on each of five lines. Jitter of 40 ms convicts no line |

A token bucket passes a pair at once when idle, and slowly when full, so load would decide. The last pair therefore follows a pause.

| The pause | Result |
| --- | --- |
| Half a second, by the one tunnel | Another tunnel kept the bucket empty: convicted in 5 runs of 6 |
| By all slow tunnels, until nothing is in flight, and then for three pairs | None convicted. A line of 128 kbit/s was under 90% used in 49 of 300 runs of 20 s |
| **The same, for one pair** | None convicted in 80 runs, and 2 of 300 |

## What is left

- A line that a token bucket narrows is never left, nor one of 0.8 Mbit/s or more, nor one on TCP. The first cannot be known without load.
- A bucket in front of the receiver is guarded against only by what its other friends have just sent. That has no test.
- Whoever can make a router's processor miss a quarter of its ticks can have it left. Half a second's silence [did that already](bugs/overwhelmed-guard-is-left.md).
- `wick status` does not say that a friend ails.

## Tests that tipped

More packets shift every random draw of the tunnel's test network. Three tests rested on lucky seeds, and now judge more draws, or allow for a lost hello.

| Test | Seeds that failed before | After |
| --- | --- | --- |
| A slow line is not flooded at first, at 128 kbit/s | 46 of 300 | 53 at most |
| The original takes over from a copied identity in 4 s | 4 of 100 | 3 |
| Tunnels share one uplink | 2 of 60 | 3 |

In the last, one tunnel takes 86% of the line, beside a queue of 44 ms. That was not traced.
