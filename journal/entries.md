# Entries, the first hop, and doors in a small mesh

**Problem.** In 0.1.2 a friend always saw which block a router read, and a site with 5% observers named 95% of its readers.

**Design.** Every hello goes over a padded leg to a near door. Guards and entries share one first hop, because each friend that ever carries a router's sessions is a 5% chance of being named.

| Choice | Figures | Decision |
| --- | --- | --- |
| No entry | 168 ms quicker at the median and 228 at 99%. At 1,000 routers, sites name 57% of readers and friends 25% of blocks read | Off |
| Guards from the nearest 5%, entries from 2% | The model's best guess names 6.5% of readers: the first hop comes from the wide pool, so a leaf's few entries give it away | Equal pools |
| Pools of 3%, doors on wide lines | 6.02% | 3.5%, which gives 5.9% for 14 ms |
| Secret wait below 48 or 32 ms | 6.06% and 6.6% | 64 ms |
| An entry may send a hello back by its guest's link | 11 ms quicker, and the reader's friend sees the heralds | Off |
| A friend's own door | That friend sees who and what at once | Drawn only if there is no other |

## Small meshes

A door's radius reaches past nine others, and with 32 doors that is most of a small mesh. Simulated medians in ms, with the mesh opening doors until there are so many:

| Doors | 100 routers | 560 routers | `medium`: median, 99% | Pages failed to 15 bulk droppers of 300 |
| --- | --- | --- | --- | --- |
| 32 | 532 | 887 | 982, 4,087 | 53 |
| 64 | 512 | 871 | | 22 |
| 128 | 461 | 792 | 792, 2,081 | 8 |

With 128 doors of any kind, 1,501 of `crowd-300`'s 8,359 pages failed. We supposed a guard on a narrow line, and now routers under 20 Mbit/s open a door only below 32.
Then none failed on five seeds, and the crowd's slowest 1% was 2.8, 3.2, 3.3, 6.9 and 7.9 s. A smaller share of routers lies behind each pool, and the leak limits were measured only from 1,000 routers up.
