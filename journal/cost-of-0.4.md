# What the fixes of 0.4 cost in speed

Nothing was tuned. Each bug's entry has its own cost; this one times the main job as a whole, at a size that one machine carries.

## Method

Release 0.3.1 (0160508) and a build with fixes took turns on a machine with 32 AMD EPYC cores that ran nothing else, each with its own lab. It peaked at 36% CPU.

    CGO_ENABLED=0 go build -o bin/ ./cmd/...
    bin/wick-lab bench --routers 600 --seed 8301 --warmup 90s

Each run scored 2,924 pages of 50 KiB. None in the tables failed a page, misdelivered, gave a wrong byte, lost a claim or disagreed on one. The tables have all the runs of their series, in order.

## With requests that wait for the handshake

| Build | Median page, ms | 99%, ms | Mbit/s delivered, of 124 | Routers' cores | Largest router, MiB | Hellos after a stall |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 776 | 1,392 | 119 | 4.22 | 24 | 12 |
| 15535e2 | 1,391 | 2,242 | 115 | 4.57 | 44 | 54 |
| 0.3.1 | 784 | 2,045 | 124 | 4.45 | 21 | 5 |
| 15535e2 | 1,377 | 2,231 | 124 | 4.23 | 20 | 2 |
| 0.3.1 | 774 | 1,051 | 121 | 4.18 | 29 | 11 |
| 15535e2 | 1,366 | 2,247 | 115 | 5.03 | 38 | 43 |

By the medians of three runs, a page's median wait rose from 776 to 1,377 ms, or 77%. That is the round trip for which [a request now waits](requests-wait.md).
The routers' processor time rose by 8%, with ranges that overlap. Two runs of the new build delivered 7% too few bytes, where the worst of 0.3.1 lacked 4%. That was not traced.

An earlier series of three pairs, with e07ce87, gave medians of 765 and 1,392 ms and 6% more processor time, and no page failed. The figures of its single runs were not kept.

## With the first fixes alone

At cd131b1 a request still travelled with its hello.

| Build | Median page, ms | 99%, ms | Mbit/s delivered, of 124 | Routers' cores | Largest router, MiB | Hellos after a stall |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 764 | 1,529 | 124 | 3.98 | 25 | 5 |
| cd131b1 | 778 | 1,128 | 110 | 4.08 | 51 | 123 |
| 0.3.1 | 766 | 1,519 | 121 | 3.81 | 26 | 8 |
| cd131b1 | 781 | 1,560 | 121 | 4.49 | 32 | 20 |
| 0.3.1 | 759 | 1,078 | 122 | 3.97 | 20 | 7 |
| cd131b1 | 768 | 1,204 | 121 | 4.04 | 22 | 2 |

A page's median wait rose by 14 ms, or 2%, and the routers' processor time by 3%, each by the medians of three runs. Both lie just outside the range of 0.3.1. The slowest 1% of pages did not move.

One run of the new build delivered 11% too few bytes. Its busiest link had 4 Mbit/s, where that of every other run had 10. That fits a busy site whose guard lies behind a narrow link,
which [swings from run to run](crowded-sites.md#slower-downloads-than-02s) in earlier releases too. It was not traced, and three runs cannot tell whether it has become more common.
