# Release 0.7.0 at full size

## The questions for many machines

1. Among 30,000 real routers, of which 30% sleep by turns, do 99% of pages arrive in 2.2 s, with under 0.01% failed, 220 cores and no router over 128 MiB? One machine holds 600 routers, and the simulator has no processor, disk or memory.
2. What do pages wait for among 9,000 real routers with this release's true defaults, which include measured uplinks and tolls, beside 0.6.0 on the same machines, and on shared uplinks?
3. First, on seven machines: does one machine's share of the 30,000 fit its disk and memory with today's records, and do routers that all start at once measure their uplinks rightly? One machine cannot run the 1,000 routers that tolls need without starving them.
