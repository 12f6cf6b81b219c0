# Service beside hostile routers

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

[hostile.md](../../docs/lab.md) describes the misdeeds. [reports/hostile.txt](reports/hostile.txt) has
the commands and every column. No trial misdelivered a request, returned a wrong byte, cost a member a claim, or formed a loop.

## Lying and dropping

300 simulated routers under churn, of which 15 are hostile, at commit d03a2d3. Each row has four seeds and 10,970 pages, with a deadline of 60 s. The aim is that fewer than 0.1% fail.
The runs sent each request with its hello, so a page on a new connection now takes [one round trip more](../../journal/requests-wait.md).

| Misdeed | Failed | Median, s | 99%, s |
| --- | --- | --- | --- |
| None | 0 | 0.58 to 0.61 | 0.8 |
| `lie-digests` | 0 | 0.58 to 0.61 | 0.8 |
| `swallow-reply` | 0 | 0.61 to 0.63 | 0.8 |
| `drop-herald` | 0 | 0.62 to 0.63 | 0.9 to 1.9 |
| `forge` | 0 | 0.62 to 0.71 | 3.4 to 3.7 |
| `lie` | 0 | 0.60 to 0.65 | 2.1 to 5.3 |
| `drop-transit` | 0 | 0.60 to 0.73 | 3.3 to 5.5 |
| `drop-entry` | 1 | 0.62 to 0.64 | 6.2 to 7.6 |
| `drop-sessions` | 0 | 0.60 to 0.66 | 3.5 to 7.7 |
| `drop-guard` | 0 | 0.62 to 0.64 | 3.9 to 9.7 |
| `deaf` | 0 | 0.61 to 0.76 | 3.9 to 10.8 |
| `drop-bulk` | 0 | 0.59 to 0.64 | 7.7 to 11.7 |
| `black-hole` | 10 | 0.63 to 1.11 | 5.1 to 12.1 |

Every row meets the aim, but one seed of `black-hole` misses it, with nine pages of one owner. Where the misdeed needs a door, each of the 15 opens one.

## Minted doors

    go test ./lab/hostile -run Patient -v -mint-routers 150

One of 150 routers opens 1,357 doors over eight hours, and answers at none. It gets 3.6% of new sites' heralds, and 2.0% of those of members who have just joined. No fetch fails, and no guard is redrawn.

    go test ./internal/core/census -run Week -v

After a week its share is 35% among 130 honest doors, and 18% among 880. That is one router's [memory of doors](../../docs/protocol/hiding.md) alone, on a virtual clock, so it does not show whether fetches fail by then.

## Floods and garbage

40 real routers, of which the best connected is hostile, at commit 97a3868. None of 130 pages failed in any row, and no tunnel between honest routers dropped.
The machine had 32 cores of AMD EPYC, and other work kept it 85 to 97% busy. Memory and CPU are those of the honest router that used most.

| Misdeed | 99% | MiB | Share of a core |
| --- | --- | --- | --- |
| None | 1.2 s | 7 | 2% |
| `forge`, `replay`, `garbage`, `lie-digests` | 1.1 to 2.2 s | 7 to 8 | 2% |
| `flood-blocks`, `flood-doors` | 0.8, 1.3 s | 10, 9 | 11% |
| `flood-claims`, `flood-beacons` | 0.7, 1.2 s | 8 | 9% |
| `flood-hellos`, `flood-handshakes` | 1.3, 2.1 s | 8, 7 | 8%, 13% |
| `flood-flows` | 1.1 s | 16 | 3% |

These floods last 35 s, which is too short to use up [a ration](../../docs/protocol/claims.md#floods). [journal/minting.md](../../journal/minting.md) follows an hour of minting:
the directory grows from 25,000 blocks to 69,000, and an honest claim is still saved within a second.

## Limits

- **A hostile entry or guard costs a reader about five seconds, and several in a row cost more.** One that passes the tests and drops real traffic is not left. An owner tests its guard only once [a reader has failed](../../docs/protocol/hiding.md).
- **Black holes beyond an owner's friends can keep it out,** if they draw in the routes to its near doors. A router shuns only a friend that drops everything.
- **Minted doors can catch a router in a young mesh.** One router's `seize-fallbacks` cost one reader 5 pages, of 1,744 in all, in a mesh that was 25 s old. That workload also splits the mesh, but the first page failed before the split.
