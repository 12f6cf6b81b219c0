# followers-visits-name-a-holder

State: open. Rank 3. Harm: exposure.

A second router makes a site easier to locate. Over a day, observers name one of an unlisted site's two routers about 3% of the time if it changes 48 times, against a limit of 1%, and one of a public site's 6.9%, against 6%.

**Found by.** The project's own measurements of an earlier release.

**Cause.** A follower visits the first holder to meet it, and again for each change that it copies, with no filler. Observers at a herald or guard can match those visits with a leg by time and size. [Meetings in place of questions](../leaks-between-holders.md) have not mended that: the same run gives 2.2% (1.6 to 3.1) with the earlier model of a follower, and 3.1% (2.3 to 4.1) with today's. [A second seed](../leaks-0.5.md#what-got-worse) reversed that order. With a single change it is still 2.1% (1.5 to 3.0). Two routers are also two chances for everything else, which is all that the public figure shows.

**Tried and failed.** Each design was put into the simulator's routers or its model of the follower of 0.4.0 and earlier, and played as [run O](../figures/leaks.md#runs) with seed 1 and 1,398 trials. None was built into the real follower.

| The follower's visits in a day | Named by traffic | By a guard, with uptime |
| --- | --- | --- |
| 48, as they are | 2.5% (1.8 to 3.5) | 1.9% |
| 48, first by one fixed herald | 2.1% (1.5 to 3.0) | 1.7% |
| 48, only by heralds that know the block under a blinded name | 1.4% (0.9 to 2.2) | 1.6% |
| 48 of one size, at ticks that all followers share to within 2 s | 0.4% (0.2 to 0.9) | 2.2% |
| Only 6, of telling sizes and times | 1.6% (1.0 to 2.4) | 1.9% |
| None at all | 0 (0 to 0.3) | 1.8% |

Shared ticks meet the limit only while nothing else passes between the two. Six copies of a changed file, or reconnections, bring back two thirds of the leak. So files would have to travel within the ticks too.
At 4 KiB every 3 s, that is 3.5 GB a month on each router, a page that arrives after 38 s, and nine days for an archive of 1 GB. A follower would then often lack a change when it is needed.
The figure also flatters ticks: every router in the run follows a site, and the analysis uses neither a clock's steady offset nor the ticks that a follower misses. With exact ticks it did not finish.

Blinded heralds cannot help at the guards, which know the block anyway. They also need every holder to keep such tethers.

No design removes the last column, which is twice what one router gives away with no visit at all.

**Test.** `known.TestAFollowersVisitsNameNoHolderOfAnUnlistedBlock` in `lab/leak/study/studytest`, which is expected to fail. With a fifth of 250 routers observing, it gives 6.8% against 1% blind.
