# policed-line-is-measured-as-the-fastest

State: fixed. Rank 2. Harm: availability.

A line of 10 Mbit/s whose provider drops whatever exceeds a short burst was measured as 158, so the router drew traffic that it could not carry.

**Found by.** An independent test of routers on home lines, by a model.

**Cause.** A volley counted unless it lost about five sixths of its bytes, since the test for loss went by the smallest packets that a path may have. The packets that pass a policer do so at any rate.

**Fix.** A volley counts only if three quarters of it arrive. Such a line then has no measure, and the router goes by its defaults.

**Cost.** A line that loses over a quarter of its packets, or whose modem holds only a few milliseconds of them, has no measure either. A policer that passes over 110 kB at once still looks fast.

**Test.** `tunnel.TestAPolicedLineIsNotMeasuredAsFast` tries bursts of 15 to 100 kB, and failed for four of the five.
