# A cold tunnel's first flight

**Gone.** No limit was kept.

**Problem.** In `narrow-owner-60`, pages' slowest 1% was 1.1 to 3.2 s over five seeds, against a target of 2. We had blamed the narrow link. But in three seeds we listed the 24 slowest pages, and all but one were asked for in the first 7 s.

A tunnel starts at its member's uplink, here 100 Mbit/s, and that link carries 4. Each 40 ms before the first verdict lets in a second's worth of downloads. A tunnel delivers in order, so all of that is sent again before any page.
Which seeds suffer shifts with any change to the routers, since it depends on whether a download comes before the first cut.

## Options

Each limits the bytes in flight by what has been in flight without a queue, the *proof*. The figures are pages' slowest 1% in seconds.

| Limit | Seed 1 | 2 | 3 | 4 | 5 | Tunnel tests that fail |
| --- | --- | --- | --- | --- | --- | --- |
| **None (kept)** | 1.56 | 1.59 | 3.17 | 1.19 | 1.14 | 0 |
| 96 KiB, or twice the proof (7456fce) | 1.14 | 1.26 | 1.27 | 1.20 | 1.24 | 5 |
| 192 KiB or four times the proof, until the first cut | 3.39 | 2.06 | 2.11 | 1.19 | 1.17 | 2 |
| 224 KiB or three times the proof, which grows only by what is acknowledged without loss | 1.02 | 1.22 | 1.26 | 1.17 | 1.23 | 4 |
| 224 KiB and twice that proof, only at the member's own rate | 0.97 | 1.34 | 2.11 | 1.36 | 1.21 | 3 |

The second and fourth meet the target in every seed, which shows the cause. They also hold back lines that deserve their rate: with the fourth, a gigabit line was 76% used in its first second, where the test wants 90.
With the second, a starved friend's urgent payloads waited 2 s, and a radio regained too little after its holds. A queue that is not ours withholds the proof for good.

We guessed that the first cut would be a safe moment to lift the limit. It is not: a mild cut leaves the resting rate at the uplink, and the tunnel returns there after a quiet second.

None was kept. The overshoot happens once in a tunnel's life, and only where the path is many times narrower than the uplink. The tests guard what happens every day.
A limit on downloads alone, as for [a starved friend](starved-routers.md), was not tried. The second limit did not help `cut-bridge-60`, whose tail was 3.1 to 4.7 s without it and 3.1 to 4.4 s with it.
