# Polls in place of self-tests

**Problem.** An owner pinged one of its blocks every 12 s, through its standby guard and one herald, to find a guard that drops sessions. That told two more doors about the block, and the rhythm told them when its owner was up.
The figures of 0.2 for a day had hidden this, since they were measured with one test an hour.

All figures are for unlisted blocks that nobody reads, with 5% of 1,000 routers observing and a day's failures in one hour (run D in [the manual](figures/leaks.md#runs)).

| Design | Seeds | Named by traffic | With uptime |
| --- | --- | --- | --- |
| b888efe | 3 | 1.6% | 2.9% |
| b888efe with no tests | 3 | 0 | 1.1% |
| Polls, and a test after 30 s without the tether | 3 | 0.02% | 1.4% |
| Polls, and a test after three misses (bdb3bd6) | 2 | 0 | 1.4% |
| **Polls, and a test at the second miss** (99f8776) | 2 | 0 | 1.4% |
| Limit | | 1% | 2% |

So the tests were the whole of the first leak, and most of the second. The rows with polls also have that day's other changes.

| Option | Why or why not |
| --- | --- |
| Rarer tests | One an hour still named 1.07%, since two or three are enough to match a leg. And a guard could then keep a site down for an hour |
| Test a throwaway tether, which names no block | The guard can tell it from the real ones. It would pass our trials and stop no real dropper |
| Hide the block from the standby only | By our estimate it leaves both figures at their limits |
| Standing fallback tethers through the standby | Any reader could then draw traffic over a second guard |
| **Ask a herald about all its tethers at once, and test only if readers are failing** | Chosen. A poll names no block, and the test that follows is the old one |

The herald counts readers' retries and not the guard's replies, since a guard can answer with nonsense. The bulletin lists sound tethers too, or a guard that never placed them would go unnoticed.
Polls go round all of an owner's blocks, where the tests covered only its first.

## The price

A dropper is now found only after a reader has met it. These are failed pages and the slowest 1% in seconds, for seeds 1 to 4 of the [hostile trials](figures/hostile.md), on b0bde41.

| Misdeed | Tests every 12 s | Polls, test at the second miss |
| --- | --- | --- |
| `drop-guard` | None; 5.1, 8.1, 8.2, 12.0 | None; 5.2, 8.1, 9.2, 12.2 |
| `drop-sessions` | None; 5.1, 8.9, 3.5, 8.7 | None; 9.3, 16.6, 3.5, 8.1 |
| `drop-transit` | None; 5.1, 5.8, 3.4, 6.7 | None; 7.4, 16.7, 3.7, 5.9 |
| `black-hole` | 0, 17, 0, 1 | 0, 17, 0, 1 |
| `drop-bulk` | 207, 13, 0, 1 | 181, 64, 0, 10 |

We expected `drop-guard` to suffer most, and it hardly did. Droppers on the way did, probably because the tests had kept the second legs in use, so that a bad one was found before a reader came.
More patience was worse: with 30 s or with three misses, `black-hole` lost about 60 pages on seed 1. With none, the waits were no better, and one seed of three named 0.14% by traffic.

**What is left.** A reader with a good link can set off tests by retrying. So could [a revoked one](revoking.md#what-a-revoked-reader-could-still-do), and a standby or herald that [dropped polls](waits-beside-droppers.md). A test's helpers learn what they did in 0.2. A standby sees which heralds are polled, and after several have failed
that could identify a block; no analysis tries this.

## Fallback heralds

A hello used to carry its reader's count of failures, and four brought in the fallback heralds. So 20 revoked readers made their sites place 60 tethers, and anyone could do that to a public site.
Now only two failed tests in a row do, and the same readers bring about none (`lab/hostile/silence_test.go`). Nor does a crowd that makes over a third of 3,000 fetches fail move the guard.
