# Shaping five million packets a second

Lanternwick's 2 Gbit/s crosses about 27 links, so a full-size run moves some five million link packets a second through
user-space links, without root. Whatever the shaper spends is paid for in machines, and whatever delay it adds is in the result.

## Links

Only one design was built. The others were rejected on reasoning, not measurement:

- netem needs root, and a namespace and a device for every link.
- A socket for each link needs a system call for each packet, as a home link rarely has two packets in one millisecond.
- Waking for each packet doubles the wake-ups, which are what a router's packet mostly costs.

The one built gives each direction of a link a loopback address. One socket per thread receives them all and tells them apart by
destination. The thread wakes once a millisecond, and the kernel's timestamps say when each packet was really sent, so polling adds
nothing on the way in. On the way out it adds half a tick on average. Rounding to the nearest tick would have hidden that,
at the price of delivering early; we kept the lateness, and report it.

It costs 12 µs a packet on one machine, of which half is the kernel waking the receiving router, and 21 µs with traffic
between machines. Idle, a thread still takes several percent of a core.

Between machines packets go in TCP streams. A full packet and a header do not fit an MTU of 1,500 as UDP, and a real network's
losses would have added to the workload's. The sender decides the arrival time, and the receiver converts it by the least clock
difference it has seen, so clocks need not agree.

## Placement

The first version balanced one number, 30% routers and 70% expected traffic. It put 19 to 174 routers on a machine. We had
guessed that traffic would set the size of a run. It was the start: verifying the table took about 10 CPU seconds a router, so on
eight machines all waited 127 s for the one with 100 routers. Weighting routers at 70% left 2.5 times the mean traffic on one of 128
machines, with 33% of traffic crossing. Limiting the two separately gave 1.12 and 1.35 times the mean on 120 machines, with 30% crossing.

## Mistakes

- CPU share was first computed from the kernel's busy counters. They are sampled on a timer that beats against the shaper's, and one
  machine showed 1.1 busy cores while its processes had used 1.7. It now comes from idle time.
- Services first listened on their router's address, and 8 of 300 routers lost their proxy's port to one.
- The first forger held its forged claim in its own table, so its own reader reached it, and both `small.json` and `medium.json.gz`
  came out void (5 and 2 fetches, all the forger's own). The check stayed as it was. The forger now works between its
  node and its tunnels, where it also lures others' traffic.
