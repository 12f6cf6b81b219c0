# Whole routers in virtual time

## The problem

The core was tested in virtual time, but everything around it needed real sockets and a real clock: the daemon, the commands, and every fault scenario in `e2e`. The daemon's tests took 194 s for 17 s of processor time on two cores. Worse, their limits were limits on wall time, so a busy machine failed them. [Several such failures](unsteady-tests.md) were never traced, because a starved router and a wrong one look alike.

## Options

| Option | Result |
| --- | --- |
| Longer limits, or a higher priority for real routers | Tried before. It makes the conditions easier, and the promise of 30 s cannot be lengthened |
| Play the scenarios in the simulator | It runs the node, but not the daemon, the proxy, the folders or the commands, where most bugs have been |
| A trial that replaced only the tunnels' socket | Six daemons played 259 s in 0.4 s, 200 times of 200. It had no proxy, no programs and no control socket, so no scenario could use a command |
| **One interface for all sockets, with a twin in memory, under `testing/synctest`** | Chosen |

`network.Network` has four methods, and passes on the standard library's `Dialer` and `ListenConfig`, so the real network does exactly what it did. `harness/memnet` is the twin. Its connections can be half closed and reset, and a test compares their endings with real ones. No library was used, since the in-memory pipes that we know of have neither a half-close nor a reset, and most of our relaying bugs were about just those.

The commands moved from `cmd/wick` to `internal/cli`, so that a test can call them. `harness/localmesh` now takes a host, which is real or in memory, and a scenario is the same text on both. The six cases of `TestFailureOnThePath`, with 14 routers each, took 3.6 s side by side on a busy machine.

## What went wrong on the way

- **Two scenarios failed at once, and the product was right.** "An upload arrived twice" and "the outdated holder's site had a visit" were both `status` connecting to a program to see whether it is there. On Linux it asks the kernel instead, which knows nothing of the twin. The interface gained `Listens`, and the assertions stayed.
- **`wick card` took exactly 10 s of virtual time.** It made its own control client, on the real network, and waited for a socket that was not there. Commands now get their client in one place.
- **The first call of `signal.Notify` starts a goroutine that waits in the kernel.** Inside a bubble that would stop the clock for good, so the harness makes that call first.

## What stays in real time

- What survives a crash. A router in memory that is killed loses its sockets at once, but still closes its files.
- A frozen process. Others cannot tell one from a router that is cut off, so the scenarios on the path use that. The test of a router that sleeps and wakes keeps its real `SIGSTOP`.
- A hung disk, and anything else that blocks in the kernel or on a mutex, since the virtual clock then stands still.
- Real programs, browsers, and the table of ways in, whose point is to compare with the kernel's own connections.

Runs do not repeat from a seed, since routers draw their own keys. But no run depends on how fast the machine is.

## The engine

The daemon had 141 methods, and its loop, its connections and its reading of the member's files shared one struct. `router/engine` now has the lock, the socket, the clock and the connections, and knows nothing of directories or sites. The daemon still keeps its tables under that lock, because the node's callbacks read them. A second lock would have had to be taken inside the first on every visit.

## The race detector

Twice, a test of whole routers under `-race` died inside Go's runtime, once in `e2e` and once in `holders`. The trace that was kept ends where a `select` runs a timer that is already due. Our guess is that a bubble's timers share one context of the detector, and that two threads used it at once.
So `.ci/run` gives each such test a process with one thread. The detector goes by the order of events, and does not need them to overlap.
