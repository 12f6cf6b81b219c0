# tun-leaves-many-connections-hanging

State: fixed. Rank 2. Harm: crash or hang.

With over about 500 connections through `wick tun`, hundreds of programs got no reset when it or its router ended, and those that only read then waited for ever.

**Found by.** An independent test of the clients under faults, by a model.

**How it showed.** Of 1,500 connections, 538 hung after the router's kill, about 1,000 after a kill and a new start of `wick tun`, and 726 to 1,011 after its stop. Of 300, none did.

**Cause.** Every reset, and every answer to the next run's challenges, passes through the device's queue, which had Linux's 500 places. They all come at once, and none is sent again.

**Fix.** The queue has a place for both sockets of each of the 4,096 connections.

**Tried and failed.** The first fix set the length by an ioctl, which Linux refuses to root in a user namespace. `wick tun` would not have started in such a container. It now asks by netlink.

**Cost.** A local program that sends datagrams faster than `wick tun` reads them can now have 8,192 waiting in the kernel, in place of 500.

**Test.** `tun.TestTheNextRunResetsMoreConnectionsThanAnOrdinaryQueueHolds` fails without the fix. In two runs of the tester's script on real routers, none of 1,500 hung in any of the three cases, and in another none of 300.
