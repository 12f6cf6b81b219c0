# Beside earlier releases

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

These runs are of release 0.3.0. With 600 real routers on one machine, it fetches a page about as quickly as 0.2, and its routers use 26 to 37% less processor time. **Its large downloads are slower than 0.2's, and more of them fail.**
Against the first working version, the *baseline*, it halves a page's wait.

## Method

[The lab](../../docs/lab.md) plays 60 s of Lanternwick's load for each router, with five times its churn. A *page* is 50 KiB, and a fetch fails if it is not complete in 30 s. Routers have default settings.
Each seed is another graph, load and set of faults, and none was tuned on. The old build played it first and the new one next. Every run is listed.

The machine was a virtual one with 32 AMD EPYC cores that ran nothing else, and it peaked at 59% CPU. No run misdelivered, gave a wrong byte, lost a claim or disagreed on one.

The lab writes its routers' files in the formats of its own release, which older routers cannot read. So one older lab drives both sides of each comparison: 0.2's for the first, and 0.1.2's for the second.
Those labs release packets every millisecond. 0.2's makes unlisted blocks and 0.1.2's public ones, so compare rows within a table.

    for commit in 48179ff b888efe 70a1e4c 5b4c9a6; do     # 0.3, 0.2, 0.1.2 and the baseline
        git worktree add --detach ../$commit $commit
        (cd ../$commit && CGO_ENABLED=0 go build -o bin/ ./cmd/...)
    done
    compare() {     # the lab, the old build and the new one
        for seed in 8301 8302 8303; do
            for build in $2 $3; do
                ../$1/bin/wick-lab bench --routers 600 --seed $seed --warmup 90s --wick ../$build/bin/wick
            done
        done
    }
    compare b888efe b888efe 48179ff
    compare 70a1e4c 5b4c9a6 48179ff

Each comparison takes 12 minutes. Waits are in seconds. "Cores" is what all routers used together, and "MiB" is the largest router's memory.

## Beside 0.2

Figures in which 0.3 is worse are in bold.

| Seed | Build | Pages: failed | Median | 99% | 99.9% | 1 MiB: failed | Median | 5 MiB: failed | Median | Mbit/s delivered | Cores | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8301 | 0.2 | 0 of 2,924 | 0.74 | 1.10 | 2.30 | 0 of 441 | 1.8 | 0 of 61 | 5.9 | 124 of 124 | 6.0 | 24 |
| | 0.3 | 0 | **0.76** | **1.32** | **2.73** | 0 | **2.3** | **11** | **11.9** | **117** | 4.4 | **35** |
| 8302 | 0.2 | 0 of 2,907 | 0.81 | 1.58 | 3.03 | 2 of 422 | 2.6 | 22 of 74 | 11.9 | 115 of 131 | 7.7 | 34 |
| | 0.3 | 0 | 0.74 | 1.54 | 2.76 | **67** | **2.8** | 21 | **12.5** | **107** | 4.8 | **55** |
| 8303 | 0.2 | 0 of 2,873 | 0.81 | 1.65 | 2.75 | 0 of 446 | 2.5 | 5 of 65 | 10.0 | 124 of 127 | 7.1 | 24 |
| | 0.3 | 0 | 0.77 | 1.48 | 2.45 | 0 | **2.7** | **9** | **12.7** | **121** | 5.1 | 24 |

The slowest 1% of pages lies within 0.2's range, so these runs show no gain in it. 0.3 delivered 2 to 7% fewer bytes, which accounts for a small part of the processor time that it saved.

More downloads fail because a busy site now keeps to one guard, where 0.2 used up to four, so that it is [harder to find](../../docs/threat-model.md) and [carries less](crowds.md).
In the simulator, [`--all-guards` ends that](../../journal/crowded-sites.md#slower-downloads-than-02s), though large downloads stay slower in one seed. It also explains why failures swing with the draw of guards: with seed 8302, 0.3 failed 67 downloads of 1 MiB here and one below, and with 8303 none here and 35 below.

## Beside the baseline

| Seed | Build | Pages: failed | Median | 99% | 99.9% | 1 MiB: failed | Median | 5 MiB: failed | Median | Mbit/s delivered | Cores | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8301 | Baseline | 0 of 2,924 | 1.50 | 2.43 | 4.22 | 36 of 441 | 4.2 | 12 of 61 | 13.9 | 111 of 124 | 7.0 | 86 |
| | 0.3 | 0 | 0.78 | 1.12 | 3.10 | 0 | 2.4 | 10 | 9.0 | 117 | 4.3 | 36 |
| 8302 | Baseline | 0 of 2,907 | 1.47 | 2.81 | 4.40 | 0 of 422 | 4.1 | 17 of 74 | 12.5 | 119 of 131 | 7.1 | 135 |
| | 0.3 | 0 | 0.75 | 1.55 | 3.15 | **1** | 2.7 | 16 | 10.0 | 119 | 4.9 | 39 |
| 8303 | Baseline | 0 of 2,873 | 1.56 | 3.60 | 5.00 | 58 of 446 | 4.4 | 17 of 65 | 16.9 | 107 of 127 | 8.5 | 103 |
| | 0.3 | 0 | 0.77 | 1.67 | 2.96 | 35 | 2.8 | 12 | 10.3 | 114 | 5.4 | 51 |

The baseline sent 0.9 to 2.1 million routing updates in a run, and 0.3 sent 85,000 to 133,000.
