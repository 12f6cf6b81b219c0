# The event loop

**Problem.** Most routers carry a few hundred packets a second, and 9,000 of them have to fit on under 1,000 cores. At
that rate a packet's cipher takes under 1 µs and waking the process takes tens. Go adds to it: every ordinary system call
and every timer also wakes the runtime's monitor thread.

**Choice.** One lock around the node, and one thread running Go code. On Linux the socket is read and written with raw,
non-blocking, batched calls from inside the poller's callback, and the alarm is a timerfd, so a transit router has no Go
timer running. `strace` of one at 500 messages a second showed four kinds of call: `epoll_pwait` 1,169, `recvmmsg` 635,
`sendmmsg` 513 and `timerfd_settime` 72. There was no futex or sleep.

| Variant | µs and wake-ups per lone message | Idle, % of a core and wake-ups/s | Flat out, Gbit/s and CPU s/GB | MiB, full table |
| --- | --- | --- | --- | --- |
| Kept | 70, 1.3 | 0.34, 45 | 2.6, 2.0 | 13.4 |
| Standard library calls and timers | 148, 4.4 | 0.74, 185 | 1.0, 7.6 | 10.5 |
| Kept, `GOMAXPROCS=32` | 89, 1.3 | 0.28, 43 | 1.6, 3.0 | 12.5 |
| Kept, `GOGC=100` | 82, 1.3 | 0.22, 38 | 2.1, 2.5 | 17.3 |

One run each of `go test ./e2e -run '^$' -bench .` at 90a8ab0, on 32 cores with a load of 30 to 45 from other work. Repeats
differ by a quarter, so only the second row's costs and the last row's memory are clear differences. The second row is
still in the tree, as the path for other systems.

**A wrong guess: napping.** A 50 KiB answer is 36 packets in a row, so sleeping 1 ms during a burst should have served
several with one wake-up. It was built in 000a73a and removed in 90a8ab0. With 100 routers on shaped links, two runs each:

| | CPU, s | Wake-ups, millions | 50 KiB median, ms |
| --- | --- | --- | --- |
| No nap | 52, 59 | 0.95, 0.95 | 519, 510 |
| Nap | 62, 65 | 1.14, 1.18 | 499, 506 |

The likely reason is that home links space packets about a millisecond apart, so a nap gathers little, and each burst
ends with one that finds nothing.

**What is left.** In that run 42% of the routers' CPU time was going to sleep and waking, 17% sending and receiving, 4% the
monitor thread, and 4% ciphers. Fewer packets would help now; faster code would not.

**Floods.** A loop that never parks and makes no ordinary call leaves the monitor asleep, and then nobody polls the
proxy's sockets. So it makes one such call for every 1,024 datagrams read without a break.
