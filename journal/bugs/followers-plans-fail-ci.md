# followers-plans-fail-ci

State: fixed. Rank 1. Harm: checks.

The audit's plans `followers` and `upgrade-followers` broke the check **served** in a whole run of the checks on 0.7.0, and had never been steady.

**Found by.** That run, on a quiet machine, and earlier runs on starved ones.

| Plan | Breach | Cause |
| --- | --- | --- |
| `followers` | 503s for an uncopied edit | [Followers copied slowly](followers-copy-slowly.md) |
| `followers` | A 502 after 35 to 43 s | [A request was repeated at the follower that was being retired](request-is-taken-over-by-a-retired-holder.md) |
| `upgrade-followers` | 69 refusals | [The audit missed an open bug](audit-takes-a-later-deletion-for-a-copy.md) |
| `upgrade-followers` | 29 waits | [The audit owed readings to a follower that had to stop](audit-owes-a-reading-to-a-stopped-follower.md) |
| `upgrade-followers` | A mirror that no holder took, in a later whole run | [A returning follower missed its readers](returning-follower-misses-its-readers.md) |

## Every run

One more run was stopped by hand as it began. All but that of `disks` had seed 9, and shared six cores with tests or another run. Routers waited 0.9 to 5.4 times as long for a processor as they ran, so lateness was often excused.

| Build | Plan | Passed | Failures |
| --- | --- | --- | --- |
| 0.7.0 | `followers` | 1 of 1 | |
| With quicker copies | `followers` | 3 of 3 | |
| The same | `upgrade-followers` | 0 of 1 | The 29 waits |
| With [whole editions](../whole-editions.md) and arbiters that answer, both unfinished | `followers` | 1 of 3 | The 502. Then 18 refusals after a lapse of leases, and one broken download |
| The same | `upgrade-followers` | 1 of 1 | |
| With the mend for the 502, and most of that for lapses | `followers` | 1 of 1 | |
| With all of these | `followers` | 2 of 2 | |
| The same | `upgrade-followers` | 2 of 2 | 16 and 25 refusals by a follower that was stopped as 0.6.0 were named as [that open bug](restarted-follower-refuses-an-edit.md) |
| The same | `upgrade-first`, `disks` | 1 of 1 each | |

**What is left.** So few runs do not show that the plans are steady. The broken download was from a program, lasted through a retirement on starved routers, and was not traced.

## Runs after the second failure

Two plans ran at once on six or seven cores, and at first four. Nine more runs were stopped by hand. The last column is how many times as long routers waited for a processor as they ran.

| Build | `upgrade-followers` | `followers` | Waiting |
| --- | --- | --- | --- |
| Before the mend, beside builds and tests | 2 of 6 | 3 of 3 | 3.8 to 11 |
| With it, beside builds and tests | 1 of 3 | 1 of 2 | 5.0 to 11.5 |
| With the one pacer too, nearly alone | 6 of 6 | 4 of 4 | 1.3 to 4.0 |
| With downloads that come due, beside a whole run of the checks | 2 of 4 | 2 of 3 | 4.6 to 7.9 |
| With runs of transfers in the order of sizes, beside the same | Not run | 1 of 2 | 8.6 |
| The same, nearly alone | Not run | 1 of 1 | 1.4 |

The other nine plans of the checks passed once each, with downloads that come due. Every failure was on routers that waited at least 4.5 times as long as they ran.

- In nine, the report's breaches were nearly all 503s during or just after the first holder's absence, when copies of 3 MiB were taking 8 s or more. Those that were traced were [the open bug](follower-refuses-page-as-first-returns.md), in forms that the audit does not name: a copy that ends after the next edit has come, a small edit behind such a copy, and a refusal in the second after the first holder's start. With less waiting, such a copy mostly took 1 to 5 s.
- In one, a connection broke after 50 s, on the most starved routers. It was not traced.
- In one, three downloads that a follower seems to have relayed got no byte for 30 s. Copies were then going before relayed pieces, which has since been mended. The three runs after that had no such download.

Three more runs had the upgrade of one router put off, so that the signpost crossed at 29, 33 and 38 s, and ended before the first holder's return. They showed two faults of the audit, which are unchanged.
It demands a mirror of a follower that had to stop during it, which passes in the real plan only because the mirror tries again until the first holder is back.
And it does not name [the refusal of a restarted follower](restarted-follower-refuses-an-edit.md) if the file was deleted, made and deleted again, and that follower heard of only the first two.

**Test.** The plans themselves, and the tests of the five entries above.
