# deep-overload-loses-tunnels

State: not shown. Rank 2. Harm: crash or hang.

Thirty routers on one core that were offered 1,400 pages a second could collapse and lose their tunnels.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** One run in three of `BenchmarkOverload` finished 97 pages a second, and lost 18 tunnels.

**Cause.** It was never traced. [Pages that were not counted](overload-trace.md) may have been part of it.

**Tried and failed.** With that fix, one run finished 204, 187 and 154 pages a second of 300, 400 and 1,400, and lost no tunnel. In virtual time, 1,400 a second gave 94, where 120 gave 102. One run cannot rule out what showed in one of three, and 154 is 75% of the best rate, where the target is 80%.

**The try.** Three more runs, on a core that other work shared, lost no tunnel. Offered 1,400 pages a second, they finished 93, 150 and 153, where their best rates were 194, 212 and 200.

**Test.** `engine.TestRoutersThatShareACoreKeepFinishingPagesInAnOverload`, and `e2e.BenchmarkOverload`.
