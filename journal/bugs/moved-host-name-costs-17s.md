# moved-host-name-costs-17s

State: not shown. Rank 3. Harm: availability.

A friend whose host name moved just after an outage was found again after 17 s, and after 3 s at other times.

**Found by.** An independent test, by a model, in two runs.

**Cause.** While a friend is down, the gap between look-ups of its name grows from 2 to 15 s. That keeps the promised 30 s, so nothing was changed.

**The try.** On two real routers, a friend came back under a moved name after outages of 2, 8, 16, 22 and 32 s. It was found after 4.8, 8.3, 15.1, 8.8 and 14.2 s.
