# One launcher, and one clock for the core's tests

## Launchers

Outside the audit, four pieces of code started real routers: `localmesh` (for the demo and `e2e`), `e2e/homenet`, `lab/run` and `bench/router`.
Three test packages each built the program. All opened a log, started a process, waited for it, killed it, and turned a failed
command into an error, each a little differently. That is now `internal/harness/launch`.

Reading them side by side found a fault. Go's test cache cannot see through `go build`, and only `e2e` told it which sources the program has.
So `homenet` and `lab/run` could report a cached pass after the router had changed. `launch.Wick` now tells it for all three.

| Option | Verdict |
| --- | --- |
| **Share the process: command, output, log, wait, kill, build** | Kept. The callers lost 98 lines and the package has 147, so the code is written once but is no shorter |
| Share the router as well: init, friends, start, await | Not built. `localmesh` types members' commands, the lab writes 9,000 disks from a seed, `homenet` tests the defaults behind gateways, and the benchmark also runs babeld and Yggdrasil. One type would need a hook for each step |

Linux kills a child "with its parent" when the *thread* that started it ends. `homenet` and the benchmark enter namespaces on threads that
then end. So `homenet` starts each program on its machine's own thread, and the benchmark and the build do without that signal.

## Virtual networks

The tests of `tunnel` and `route` each had a heap of events, and those of `node` and `leg` each had a loop over deadlines. All four now use
`sched.Loop` through `internal/harness/virtual`, which is 24 lines less. With their seeds unchanged, every line that those tests log was the same before and after.

The links were left apart, because each stands for the layer below the one under test:

| Tests of | Their links |
| --- | --- |
| `tunnel` | Datagrams with queues, loss, reordering, copies, NAT and drifting clocks |
| `route` | Reliable and ordered, and each end notices a cut late and by itself |
| `directory` | Reliable, with a quota for each 5 ms step; a test may play one end |
| `flow`, `session` | No links: a few lines that pass bytes in fixed steps |
| `node` | Lossless datagrams, in 20 lines |
| `lab/sim` | The workloads' lines, on an engine that runs in parallel |

One model would need every switch of all six. It would also draw its random numbers in another order, and so silently replace every seeded scenario.

## Failures under load

- The forger's test assumed that a fetch passes the stranger, and that the stranger hears the block's claim. In 0.2 a first hop is drawn at
  random, and a claim may enter at the stranger's own door (6 runs of 18). The test now makes the first certain, and listens for a door's key.
- The load test found the owner with a descriptor too many in 1 run of 32. It was not caught again, but a unit test showed a way: a reader's
  reset that is lost with its flow left the holder's stream open for 3 minutes, against 0.1 s. The reader now repeats it as a ping (`session/farewell.go`).
  An echo of the reset would save that hello, but the reader would have to take in all that was on its way. A stream that was never answered sends
  no such ping, because its site may be overloaded; that case still lasts 3 minutes.

## Beside Tor

[The comparison](../docs/performance.md) was also a check on 0.2, with 100 routers. Medians are in seconds, for near and far links, one run each.

| Build | 50 KiB | 1 MiB | A page with 50 images |
| --- | --- | --- | --- |
| 0.1.2 | 0.45, 0.86 | 1.4, 2.0 | 4.6, 8.3 |
| 5c30cd4, where a leg kept the radius of its welcome | 0.71, 1.38 | 1.7, 3.6 | 6.7, 11.9 |
| 41cad1d, where doors keep it true | 0.54, 1.21 | 1.5, 2.5 | 5.0, 11.6 |
| 19ce460 | 0.48, 0.99 | 1.4, 2.0 | 4.6, 9.2 |

So in a small mesh 0.2 is still slower than 0.1.2, which had no entries. In the simulator, padding was 320 ms of 5c30cd4's 730.
The images cost nine round trips because a browser opens six connections: with 24, 3d60dd1 took 2.6 and 5.2 s.
A first run of Tor with failing relays was thrown away, because links from the trial before it were still cut.
