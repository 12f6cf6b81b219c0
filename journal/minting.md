# A price for blocks, in place of a wall

## The problem

Blocks cost nothing, and no claim may ever be dropped: junk looks like an absent owner's claim. In 0.1 one member could fill the table's 250,000 places in a quarter of an hour, and nobody could claim a block again.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A record is valid only with enough work for the table's size | Routers see different sizes, as in a split. One would refuse for good what another has saved |
| The same, with a slow lane for records that fall short | The lane fills with junk, and the price never falls again after an attack |
| A quota for each friend | A minter posts at every door, so honest friends bring the junk |
| **A fixed rate of new blocks, most work first** | Chosen. Work decides only the order, so routers need not agree on a price |

With a fixed rate, the table's growth does not depend on the minter's computers. Those only raise what an honest member must pay, and only while they run.
The rate falls as the table grows, so growth goes with the square root of time.

## Figures

`BenchmarkAnHourOfMinting` floods 1,600 blocks a second, with no work, into four model routers that hold 25,000: from a friend, and at three doors.

| | Before | After the hour |
| --- | --- | --- |
| Blocks | 25,000 | 68,961 |
| Index | 2.9 MiB | 7.4 MiB |
| A real router's private memory, started with that many | 9.4 MiB | 15.5 MiB |
| The slowest of a new block, a rekey and a new beacon, until saved three hops away | | 0.66 s |
| Directory traffic to a bystander, mean of the hour | None | 5.6 kB/s |

Without the order by merit, the honest block was not saved within the test's 5 s. Nor was the rekey during a flood of rekeys, which otherwise takes 0.3 s.

A minter who works is outbid by one bit. That was tested only at 16 bits. By arithmetic, a member then spends twice what the minter computes between two admitted blocks: at 69,000 blocks,
a third of a second of the minter's whole power. Against 32 cores that is 11 s of one core, on average.

## What is left

- A minter who never stops takes the table to about 270,000 blocks in a day, by arithmetic. A member with far more computing power than 32 cores can price others out for as long as it runs.
- Rekeys are ordered by the age of the claim that they replace. A minter can rekey 44,000 blocks in turn, each every 15 minutes, and so delay the rekey of a claim that is younger than that, [until its blocks have spent their age](bugs/minter-delays-rekeys.md).
  Ages also start afresh when a router does.
- A door cannot tell its guests apart, so a flood of over 500 records a second at one door crowds out honest ones there. The owner then tries another door.

## The rations in 0.2.0

Three kinds of change are rationed apart, so a flood of one delays no other. In each ration up to 256 verified records wait, and the one of most *merit* goes first.
What finds no room is looked for by a walk 5 s later. So merit decides when a record gets in and never whether, and routers agree in the end.

| Change | At once | Then, each second | Merit |
| --- | --- | --- | --- |
| A new block, once there are 40,000 | 2,048 | 400,000 divided by the number of blocks | The salt's work |
| A new claim | 32,768 | 50 | Time since the block's claim last changed |
| A new beacon | 32,768 | 50 | Time since its record last changed |

A router that is catching up rations no claim or beacon from a friend. At its start it also takes every new block, until it has those of one friend that has caught up.

The *price* of a new block is the work that gets it in promptly. It is nil below 37,952 blocks, and 16 bits from there. While blocks come at half their ration or faster,
it is one bit more than the lower quartile of the last 32.

A router that has caught up verifies 65,536 records from one friend at once, and then 500 a second. A forged one counts as 16. If verifying takes over 250 µs a record,
the router rests for three times the excess.
