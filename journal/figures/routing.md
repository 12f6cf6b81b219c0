# Routing performance

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

These figures are for routing alone, in virtual time and without data traffic. Outages include up to 1 s for noticing the failure. [simulation.md](simulation.md) covers whole routers.
Run each as `go test -run '^$' -bench NAME -benchtime 30x ./internal/core/route`, or with `-v -run NAME` for a test.

| Name | What happens | Result |
| --- | --- | --- |
| `BenchmarkRepair` | A router on the way to a door dies, among 9,000 | The outage is 1.0 s at the median, and 2.0 s at worst |
| `BenchmarkWithdrawal` | A door's router dies, among 9,000 | The last route is gone in 1.7 s, for 1.3 updates on each link direction |
| `BenchmarkWorkloads` (once) | The cut in `islands-9000`, with `-lateness 100ms` added to each hop | The longest outage is 23 s, against 4.5 s without |
| `TestLongThinMeshesRepairInTime` | One of two originators dies, on a ring of 100 | The longest outage is 7.1 s |
| `TestADeadRouteDiesOutInASlowMesh` | A door dies among 1,000 routers, with 500 ms added to each hop | No route is left after 30 s, for 4.9 updates on each link direction |
| `TestAnHourOfMintingPushesOutNoRememberedDoor` | A member makes doors for an hour | Each link direction has 0.8 updates a second |
| `BenchmarkFullTable` | 900 doors and 8 friends | The table takes 231 KiB, and its records 0.3 MB |
