# Who ends a program's TCP connection on the network interface

The mesh carries streams, not packets, so something on the reader's machine must be the other end of a program's TCP
connection. The interface is in the same binary as the router, and most routers never use it, so what it costs merely
by being linked counts 9,000 times.

| | gVisor's stack (547ff3f) | The kernel, twice (784bf26) |
| --- | --- | --- |
| Download, median of five | 753 MB/s | 1,155 MB/s |
| Added to a small program by linking gVisor: private memory | 190 KiB | |
| Package initialisation | 0.55 ms | |
| Stripped binary | 2.9 MB | |

Downloads are `BenchmarkDownload`. The other rows compare a program that links `net/http` and the control client with
and without the first version, from `/proc/self/smaps_rollup` and `GODEBUG=inittrace=1`. The machine was a shared
32-core AMD EPYC, and single downloads varied by up to 25%.

The kernel version won, and gVisor left the module.

## How the kernel is made to do it

The usual trick rewrites the program's packets so that they arrive at a listening socket. We did not build that: it
opens a port, and to a firewall that drops incoming connections (the default of several distributions) it is one.

Instead we connect a second socket outwards through the same interface. Each socket's SYN is turned into the SYN-ACK for
the other, and after that packets are only readdressed. Both sockets believe that they made an ordinary outgoing
connection, and so does connection tracking: a test downloads through an input policy of `drop`. Our socket is bound
before it connects, so another user's socket cannot be taken for it.

Holding the program's SYN until the mesh answers also lets ICMP tell "refused" from "no route". The gVisor version
could only reset, and failed that test.

## Why a process of its own

Inside the router, the interface would need the router to start with `CAP_NET_ADMIN`. As `wick tun` it is one more
client of the control socket, is root for a few system calls, and costs a copy through a Unix socket.

## What went wrong

On a loaded machine, 14 of 160 runs of the TCP test hung in `connect`. The pairing was the suspect, but the cause was
earlier: the kernel accepts a new IPv6 address in the background, even where it detects no duplicates. A program that
connects in that moment gets another source address, and the interface rightly drops it. `Open` now waits until the
address can be bound, and none of 160 runs hung.
