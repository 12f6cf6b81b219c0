# large-inbox-is-slow

State: not shown. Rank 3. Harm: availability.

An inbox with 9,000 files spends about 0.2 s of processor time on each delivery, and the last of 300 senders once waited 92 s.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It was seen once, on real routers. The cores were crowded, and no file was lost.

**Cause, from reading.** `space.checkRoom` looks at every file twice for each delivery.

**Why no test shows it.** Nobody has tried to write one yet.
