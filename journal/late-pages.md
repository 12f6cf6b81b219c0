# Which late page goes first

A full link sends its newest page first once one has waited for 5 s. In `small.json`, a bridge of 4 Mbit/s is slightly overloaded for about a minute. In one run of `TestOldClaimsAndBeaconsDoNotComeBack`,
six scored pages missed their 60 s there, while most that were asked for beside them took under 3 s. Two earlier commits had passed that test, with slowest pages of 44 and 14 s.
The oldest pages starved, since even a moment with no fresh page went to the newest of the late ones.

    wick-lab sim workloads/small.json --seed SEED --ideal --warm --sizes 51200 --warmup 15s --observe=false

| The slowest 1% of each load, in s | Seed 0 | Seed 1 | Seed 5 | Seed 9 |
| --- | --- | --- | --- | --- |
| Always the newest | 12.0, 13.9, 20.1 | 2.2, 6.2, 11.4 | 11.4, 12.6, 5.8 | 3.1, 7.4, 3.0 |
| The newest if it is fresh, or else the oldest | 10.9, 10.1, 13.0 | 2.2, 7.2, 10.9 | 11.0, 12.6, 6.0 | 3.1, 8.3, 3.1 |
| **That, and every fourth turn to the oldest** | 10.6, 9.4, 12.4 | 2.2, 7.1, 12.4 | 9.2, 12.5, 5.8 | 3.1, 5.3, 4.0 |

Five more seeds were the same under all three. On seed 3, the last rule raised one load's figure from 5.9 to 12.1 s. No page failed in any of these runs, so the evidence is slight.
The second rule takes nothing from fresh pages, but the test still failed with it: a page starves while fresh ones never stop coming. The third shortens that wait, and was chosen. A rescued page is a new flow, and still loses its place.
The test passes with it on eleven seeds, of which only the first had shown the fault. Its slowest page there takes 28.5 s. Waiting 15 s and not 5 before the newest go first also passed, with 9.7 s, but was not tried on crowds.
