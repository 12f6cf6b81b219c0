# A public site over a day

**Problem.** Observers who fetched a public site for a day named its owner 8.4% of the time, against a limit of 8% (run C in [the manual](figures/leaks.md#runs)). With no failures it was 4.4%.
An observer that is the owner's first hop blames the friend that the leg comes from, and is right. So each friend that ever carries the sessions adds about 4.4%.

**Where it came from.** We logged which friend carried each of 742 owners' sessions, and split the hits of seed 1 by what the observers had seen. There were two causes that no failure made necessary.

- **A quarter of the owners used a second friend although the first was up.** The router beyond that friend had died, and the guards had no good route that way.
- **Legs for an outage could be timed.** Of those, 48% are longer than the radius of 180 ms. Scoring the same logs without their times took the best analysis from 8.5% to 7.7%.

| Design, on seed 1 | Friends that carry for over 10 s | Named by volume | With timing | With guards |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1.70 | 7.6% | 8.2% | 8.9% |
| Keep to the first hop while it is up, and draw a new guard behind it | 1.55 | 6.9% | 7.8% | 8.5% |
| **And pad an outage's legs to 300 ms** (0d10c88) | | 6.6% | 6.8% | 7.4% |

The counts of friends are from a day packed into 20 minutes. The analysis was taught the new padding before the last row: it allows either radius for a leg that carried under a third of the sessions.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0, `traffic-padded` | 8.2 | 8.8 | 8.6 | 7.4 | 8.2 | 9.1 | **8.4** |
| 0.3.0, `traffic-guards` | 8.9 | 8.9 | 8.9 | 7.4 | 8.3 | 7.6 | 8.3 |
| Now, `traffic-padded` | 6.8 | 8.2 | 8.1 | 7.2 | 7.4 | 7.5 | 7.5 |
| Now, `traffic-guards` | 7.4 | 8.1 | 9.0 | 6.9 | 7.6 | 7.1 | **7.7** |

The mean's standard error is 0.3, so the limit is met, but not clearly. We designed on seed 1. Seeds 1 to 3 ran just before 0d10c88, and the others with [the changes for droppers](waits-beside-droppers.md) too.

**What it costs.** An owner uses 2.1 guards in a day, and not 1.9. When the router beyond the first hop dies, a site may be away up to 2.5 s longer. Pages that are served in an outage take up to 120 ms more.
We did not measure those two alone at full size.

**What is left** is close to the floor for a site that keeps promise 3. In 52% of the owners' days the first hop itself fails and a second friend must serve, which makes 4.4% into 6.7%. Blocks with two holders add 0.3 points,
since either name counts. The rest is observers two hops away.

| Not built | Why |
| --- | --- |
| Wait 20 s before using a second friend | It would gain only because the run's outages are packed into 75 s. A real one lasts half an hour |
| Pad the sessions' sizes | Observers choose when they fetch, and would match by time |
| A first hop that has been up for long | Routers in the run all fail alike, and observers would be sure to stay up |
| Draw the standby from a wider pool | Its leg would pass any radius, and could be timed |
| Pad by a leg's own length | Which step it was padded to would show that length |

**Wrong guess.** We expected the needless second friends to be most of the excess. Timing was twice as much.
