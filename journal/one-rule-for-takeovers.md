# Members and the simulator follow one rule for a takeover

## The problem

Three places each decided a part of [a takeover](takeover-by-retry.md). `web/fetch` chose when to ask another holder and when to give up, among its goroutines and contexts. The engine judged whether
a holder was back. The simulator had an imitation of both, which differed in three ways:

- It left a holder as soon as that was missing, if no byte had come. A member's reader keeps it until another has begun to answer.
- With an answer under way it asked nobody, and counted its 9 s from the miss. A member's reader counts from when it has seen another answer differ.
- It never said that a takeover repeats the first request, so no simulated holder took up a stray stream or refused a repeat.

## The choice

`takeover.Decide` takes the outage so far, the connection's facts and the time, and returns the next step and the outage. A try's result is one of the facts. The same package has a try's deadline, and the
judgement of whether a holder is back. `web/fetch` carries the steps out with goroutines, and the simulator with events.

We did not run `web/fetch` itself in the simulator, since it blocks, and goroutines would end the rule that one seed gives one result. The comparison of two answers also stays in `web/fetch`. A
simulated answer names its holder, so another's always differs, and the simulator still shows no download that a second router finishes.

## What changed in the simulator

On 24 routers, 138 pages of 40 kB began in the 1.5 s before the first of a site's two routers was lost. Each row is one run with seed 1.

| That router | Rule | Connections reset | Median of the 124 pages over 1.5 s | Slowest |
| --- | --- | --- | --- | --- |
| Is killed | The imitation | 16 | 4.46 s | 14.4 s |
| | The members' | 16 | 4.47 s | 17.7 s |
| Is paused for 7 s | The imitation | 6 | 4.46 s | 13.9 s |
| | The members' | 0 | 4.47 s | 12.9 s |

No page failed. So the imitation was 3 s too kind to the slowest page after a kill, and reset connections that members keep.

We had expected the stored workloads to move too. But `medium`, `hot-owners-300`, `crowd-300` and `islands-600` with small pages gave the same journals, byte for byte, all with `--ideal`. They are therefore no test
of a takeover. Only `sim.TestReadersOutlastAHolderAsMembersDo` is, and it fails with the imitation. The workloads of 9,000 routers were not compared.

## What it cost

`web/fetch` went from 1,594 lines to 1,498, and `web/takeover` has 314. The simulator's reader went from 337 to 476. The 22 tests of `e2e/retry_test.go` pass unchanged. The scripted streams in the tests of
`web/fetch` now fail with the session's errors too, as real ones do.
