# policed-line-is-measured-as-the-fastest

State: not shown. Rank 3. Harm: availability.

A line of 10 Mbit/s whose provider drops what exceeds a short burst can be measured as one of over 100.

**Found by.** An independent test of 0.7.0, by a model. **Its script shows this on real routers,** in 3 of 3 runs with a burst of 30 kB, and only the project's own test is missing.

**Cause, from reading.** `hearVolleyReport` judges how much of a volley was lost by the smallest size of packet, but volleys have the largest. So one whose tail was dropped counts.

**Why no test shows it.** On the simulated line, a policer with bursts of 15 to 100 kB gave no result at all, which is right. That was tried with three seeds, and two speeds and sizes of packet.

**What a member can do.** Set `uplink_mbit`.
