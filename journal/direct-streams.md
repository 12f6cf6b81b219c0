# Connections without TCP

**Problem.** A round trip through guard and herald takes about a second, so a fetch costs what its round trips cost. The
[baseline](baseline.md) needed two for 50 KiB: TCP's handshake, then the request. The SOCKS reply also waited for the first.

**What TCP was doing there.** Nothing that was needed. Tunnels resend hop by hop, flows push back, and a session resumes
on a new flow at the right byte. TCP's own retransmission had to be put off for 10 s so that it would not double the load.

| Option | Commit | 50 KiB, median | 50 KiB, 99% | 1 MiB, median |
| --- | --- | --- | --- | --- |
| gVisor's TCP, MTU 32 KiB, SYN with the hello | 5b4c9a6 | 917 ms | 1,542 ms | 2,475 ms |
| The session is the connection; the request goes with the hello | 90a8ab0 | 485 ms | 754 ms | 1,608 ms |

One run each of 100 real routers and 500 fetches (`wick-lab generate w.json.gz --routers 100 --load 2 --duration 25s
--deadline 10s --churn 0`), on a shared 32-core machine. The change itself is 344c2a5; the second row also has a quarter of
an hour of other changes. CPU time was the same, 59 s against 60 s. The second was kept, and gVisor left the module.

**Saying yes before knowing.** A SOCKS or `CONNECT` client sends nothing until it is told that the connection stands. So
the proxy says so once it knows the claim, and starts the session with the client's first bytes. The price is that a
closed port shows as a reset. Plain HTTP proxying keeps its error pages, since there the request comes first anyway.
A client that stays silent for 100 ms gets a session without early data.

**What may go early.** A reader's retry can reach a second holder, so early data must be harmless twice. The first rule
was "starts with `GET `". That also takes a Redis `GET` with whatever commands are pipelined behind it, so now the whole
HTTP request line must match, and the early part ends with the header. For TLS it ends with the hello's record.

**The disk on the fast path.** Early data must not be accepted again after a restart, which takes a durable mark. A sync
for every visitor would put the disk into every fetch. The mark is stored 20 s ahead and renewed in the background. A
visitor who is ahead of it waits for the disk or for its own second packet, whichever is first.

**Resets.** Without TCP from end to end, each local hop has to pass a failure on by itself. Three ways to lose one were
found, and each has a test:

- The system closes a killed process's sockets in good order. Local connections now linger for 0 s until closed on purpose.
- Linux reports a reset once. If a write is told, the next read sees a plain end of file.
- A Unix socket has no reset at all, so streams over the control socket carry an end mark.

**No pool.** The HTTP proxy could keep sessions open for later requests. A new session answers a `GET` just as soon, and
a pool would link the requests of different programs, so there is none. A `POST` pays a second round trip for that.
