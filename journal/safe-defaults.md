# Safe defaults

**Partly gone:** sites are [no longer dark by default](nights.md).

Release 0.5.0 gave up secrecy for speed or availability in three places. Each is now a switch that is off. Every figure is from one run in virtual time, with only that switch changed.

| Switch | Measured | On | Off, the default |
| --- | --- | --- | --- |
| [`first_requests = "early"`](bugs/seizure-reads-link-and-path.md) | Pages of 50 KiB among 300 routers: median; slowest 1%; failed, of 1,471 | 610 ms; 831 ms; 0 | 1,097 ms; 1,472 ms; 0 |
| The same | The share of an overloaded leg that is finished pages | At least 70% | 68% at first, and at least 70% after other fixes |
| [`shelves = "both"`](bugs/shelves-show-what-others-read.md) | The slowest page, when a site on 2 Mbit/s is asked for 15 a second for 12 s | 5.5 s | 28.9 s |
| [`--stay-dark=false`](bugs/island-shows-its-owners.md) | The ring of islands: failed, of 6,206; slowest 1% | 0; 4.8 s | 17; 31.3 s |

    wick-lab generate w.json --routers 300 --seed 23 --duration 60s --deadline 60s
    wick-lab sim w.json --out out --ideal --observe=false --sizes 51200 --warmup 25s [--early]
    wick-lab sim workloads/islands-600.json.gz --out out --ideal --observe=false --sizes 51200 --warmup 25s [--stay-dark]

No run had a loop. The crowd is that of `shelves_test.go` in `core/node`. The lab and the audit serve islands, since they score fetches on each side of a split.

## Keeping the link out of the hello

| Design | Verdict |
| --- | --- |
| Only the request waits, as in 0.4.0 | The link stays readable |
| The holder attaches the stream, and checks the pass in its first record | Two trips for every request. But a bad pass would see a connection succeed, and learn which ports are published. Not built |
| **The holder asks for the pass, and replies to the hello once it has that** | Built. Every reply keeps its meaning, and a safe request comes with the pass |

## Which islands are served

| Design | Verdict |
| --- | --- |
| None | Built first. A mesh of four could not save a rekey |
| **Only those of meshes with under 16 doors** | Built. That is the fewest doors among which a router otherwise agrees to hide |

## What observers learn

This is [leak study](figures/leaks.md#runs) I with four coalitions, on seed 1. *Before* is f66920cf. *After* is eed914f0, which also has other fixes of the same day. Each figure is the share of right first guesses, and every change is within its 95% interval.

| Who is named | Before | After |
| --- | --- | --- |
| An owner, by `routing-first-near`, where a blind guess has 0.105% | 0.08% | 0.17% |
| An owner, by fetching | 4.30% | 4.32% |
| A reader, by its site | 5.11% | 5.46% |
| The site that a friend reads, from pooled records | 20.6% | 19.9% |
| Two sites of one owner | 14.0% | 14.3% |
