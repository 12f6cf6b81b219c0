# Full, late and failing links

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

These small [workloads](../../docs/lab.md) overload or cut a link while pages of 50 KiB are fetched. They run in [the simulator](../simulator.md) with real tunnels and default settings,
at commit a95b014. Each row has five seeds, or twelve for the last. No page failed. Misses are in bold. The runs sent each request with its hello, so a page on a new connection now takes [one round trip more](../../journal/requests-wait.md).

    wick-lab sim workloads/NAME.json.gz --out out --observe=false --seed N FLAGS

| Workload | Flags | Figure | Target | Results |
| --- | --- | --- | --- | --- |
| `full-bridge-60` | `--warmup 20s` | Pages' slowest 1% | 0.8 s | 0.63 to 0.71 s |
| | | Useful share of the bridge | 90% | **84 to 90%** |
| | With `--mix 150000` | Pages of 150 kB: slowest 1% | | 1.2 to 1.5 s |
| `narrow-owner-60` | `--warmup 20s` | Pages' slowest 1% | 2 s | 1.1 to 1.6 s, and **3.2 s** once |
| `cut-bridge-60` | `--warmup 20s` | The same | 4 s | 3.1 to 3.7 s, and **4.2 and 4.7 s** |
| `full-ring-600` | `--warmup 25s` | The same | 3.5 s | 3.0 to 3.2 s |
| `hot-owners-300` | `--warmup 30s` | The same, at the three busy sites | 3 s | 0.9 to 1.0 s, and **7.2 s** once |
| `sweep-300` | `--warmup 30s --until 160s` | Longest outage after a lone death | 6 s | 4.9 to 5.9 s in nine seeds, and **6.1 to 6.8 s** in three |

- The *useful share* is the bytes of finished documents over all UDP bytes on the link. Most of the rest goes to downloads whose readers give up at their deadline. Where none gives up, it is 96%.
- In `narrow-owner-60`, the slow pages are those of the first seconds, while [a new tunnel finds out how narrow its link is](../../journal/cold-tunnels.md).
- After the cut, pages wait 2 s for routes, and then behind the pages that have gathered for the other bridge.
- In the seed of `hot-owners-300` that misses, the busiest site's leg is narrow, so its pages alone nearly fill it. See [crowds](crowds.md).
- The simulator probes each block every 3 s, and counts an outage from the probe before a late one. So an outage may be up to 3 s shorter than its figure.

## Delay

With a sudden 50, 250 or 1,000 ms more on each hop, 100 pages cost 1.00, 1.06 and 1.08 times as many bytes on links. From 50 ms to 2 s, no leg or guard is replaced.

    go test ./internal/core/node -v -run 'TestDelayDoesNot|TestASlowMeshKeeps'

## A page whose holder dies

If the site's other holder has the same bytes, or the reader has none yet, the page goes on from there. Otherwise it is [reset](../../docs/protocol/web.md#takeover), and must be asked for again.
It first waits for 9 s, in case its own holder returns, so **the target of 6 s is missed**. In a mesh of 24 routers the reset comes within 15 s of the death (`internal/core/node.TestAReaderWhoseHolderDiesFindsTheOtherAndWaitsNineSecondsMore`).
[The journal](../../journal/bugs/slow-holder-is-taken-for-lost.md) says why it waits.

## Too little processor time

Sixteen real routers on one core are offered three times what they carry for a minute, and then 60% of it. Pages should be normal again 30 s later, and **that is not dependable**.
At commit a95b014 they were in five runs of six. In the other, a third of them failed and the median was 8 s. The cause is [not known](../../journal/backlogs.md#the-overload-is-not-mended).
