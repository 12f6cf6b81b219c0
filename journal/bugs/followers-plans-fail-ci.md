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

**Test.** The plans themselves, and the tests of the four entries above.
