# A minter who waits

**Problem.** A router took in doors that had lasted half an hour, 16 and 2% more every ten minutes. That is a factor of three in eight hours before the 16 are counted. Guards were drawn again when the table had grown fourfold,
and doors on narrow lines closed when it had doubled. So one member who minted slowly took over new sites.

`go test ./lab/hostile -run Patient -v -mint-routers 150 -mint-for 8h` has one router open about 1,360 doors that answer nothing. Then every other router claims a block.

| Design | The minter's share of heralds | Fetches failed, of 745 | Guards redrawn, of 150 |
| --- | --- | --- | --- |
| b888efe | 94% | 583 | 147 |
| The memory grows by 8 doors and 2% a day, and its size stands for the mesh's (249d321) | 2.9% | 0 | 0 |
| The same, with one router in eight newly joined | 3.9%, and 95% of the new routers' | 70 | 0 |
| **New routers take their friends' word** (9a0c3f4) | 4.0%, and 2.0% of the new routers' | 0 | 0 |

A simulated week had not ended after 75 minutes, nor one of 40 routers after 22. So `census.TestAWeekOfMintingTakesNoMoreThanTheMemoryMayGrow` plays one router's real memory alone, round by round, beside 1,000 minted doors.
The minter ends with 35% among 130 honest doors and 18% among 880, or 17% if 1% of those are replaced each day. With 3,000 minted doors, and so other draws, it was 40%, 16% and 18%.
The arithmetic had said 37% and 18%. Whether fetches fail by then is not measured.

We had expected the routing table's room to hold a new router's share to a half. It does not in a small mesh, where the least room is ten times the doors.
So an update that names a door now has a bit which says that its sender doubts it. That also ends a leak: only new routers used to name young doors as heralds.

| Not built | Why |
| --- | --- |
| Check that a door answers before taking it in | A minter would answer |
| An equal share of heralds behind each friend | The heralds would then show where the owner is. Friends take turns only in bringing new doors, so that a mint cannot keep honest ones waiting |

**What it costs.** An honest mesh is followed as slowly: 900 doors can double in about a month, and 16 can become 100 in ten days. Two old meshes that join look to each other like a mint, so for weeks an owner's heralds
show which one it came from. The minter's share still grows for as long as it goes on, and a mesh that is under an hour old has no defence.
