# Copies on long, lossy lines

**Problem.** The audit's plan `return` sometimes had requests that took over 30 s. We suspected admission, and the order of late pages. Neither was the cause.
A model of that plan in virtual time showed that the slowest request nearly always began or ended behind one link, with a round trip of 1.2 s and 5% loss. In the median run it took 21 s.

A tunnel delivers in order. With 100 packets in flight, that link always had a loss among them, so each crossing took 1.8 s and not 0.6, and longer when the repair was lost too. Probes of legs took 3 to 4 s.
A router that returns needs about ten crossings to catch up and open its legs, and a page needs four more, or up to sixteen if a guard or herald lies on the wrong side.

| Rule | Seeds | Slowest request: median run; worst run, s |
| --- | --- | --- |
| One copy | 12 | 21.2; 31.3 |
| A lost payload goes again twice | 32 | 19.2; 27.7 |
| That, and every payload twice, with no limit | 24 | 12.8; 16.6 |
| **The same, while under half of the path's rate is used** | 128 | 12.8; 21.1 |

The last two rows had unlisted blocks among the public ones.

**Limits.** Only paths with a round trip of 400 ms get copies, since [shorter ones gain little](tunnel-congestion.md#no-forward-error-correction). New payloads get them from 1% of loss.
Such a path then sends twice the bytes until it is half full, unless either friend is thrifty. Parity packets would cost less, but need a new frame, and were not built. Nor was delivery out of order, which would end the stalls of other flows only.

**Real routers.** Sixteen copies of the plan ran at once on 32 cores, three times for each commit, in turn. Routers waited 7 to 12 times as long as they ran.
The slowest request after the return took 28.6, 29.2 and 27.6 s in each batch's median run before, and 25.4, 20.0 and 19.2 s after. All three batches had late answers before, and the first did after.
But the worst request of all rose from 34.9 to 41.9 s. That was in the burst of the router behind the lossy link, which the audit does not judge until that router has caught up. It was not traced. One slow probe can raise a reader's timeout to 18 s, which may be why.

## Repairs on a full path

The plan `return` still had [one late answer](bugs/return-plan-answers-late.md) in a quiet run. In the record of another run, nothing came out of the lossy link for 6 s, twice, while two downloads of over 4 MB crossed it.
A full path got no copies at all, and that is when it needs them most: with 4,000 payloads in flight and 5% loss, ten repairs are lost in each flight. So everything waited for two repairs, or three.

A repair now gets as many copies, up to two, as make it unlikely that any in the flight fails. A narrow or a sound line has too few repairs in flight to get one.
Each cell is 20 downloads of 5 MiB each way, in virtual time, at a round trip of 1.2 s with 5% loss. It gives the longest wait of any payload, in the median and the worst download. One crossing takes 0.6 s, and one repair makes that 1.8.

| Line | Before, s | After, s |
| --- | --- | --- |
| 1,000 Mbit/s | 3.0; 3.0 | 1.8; 3.0 |
| 20 Mbit/s, with its uplink set | 3.0; 4.3 | 1.8; 3.2 |
| 20 Mbit/s, not set | 3.4; 4.6 | 3.1; 3.8 |

At 5% loss the copies cost a tenth of a full line. The downloads were no slower, since they stall less.
