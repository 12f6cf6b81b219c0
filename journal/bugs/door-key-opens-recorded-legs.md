# door-key-opens-recorded-legs

State: fixed. Rank 2. Harm: exposure.

A friend who recorded a member's traffic, and later got the disk of that member's entry or guard, could read which sites the member had visited, or find which it served.

**Found by.** A reading of the code, by a model.

**Cause.** A leg's secret and its guest's name travelled in its hello, which is sealed only to the door's lasting key. The secret opens the header of every branch. With the name, one can pose as the guest and be given its visits.

**Fix.** The secret derives from the finished handshake, and the name follows it. By itself that would make a door wait another round trip of the leg before it passes on the visits that it holds.
So a hello has a ticket, which derives from the last leg's secret and works once. It replaces the run and the count by which doors told replays.

| With tenfold churn among 600 simulated routers: slowest 1%, s | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 3.09 | 2.76 | 3.07 |
| After | 3.63 | 2.69 | 3.08 |

    wick-lab generate c.json.gz --routers 600 --seed N --churn 10 --blocks-each 1 --duration 60s --deadline 20s --load 1.5 --observers 0
    wick-lab sim c.json.gz --out out --seed N --sizes 51200 --warmup 15s --warm --observe=false

Three more runs of the first workload, with `--ideal` and seeds 4 to 6, gave 3.44, 3.32 and 3.30 s before, and 3.54, 2.78 and 4.44 s after. The two versions draw other guards, and a few failures decide that figure.

**Cost.** A guard's new or restarted guest puts its tethers one round trip of the leg later. Visits wait as long if a leg breaks between its hello and its welcome.

**Elsewhere.** A knock is still sealed to its herald's lasting key, since it gets no handshake. It shows a block's name and no reader.

**Test.** `leg.TestARecordingAndTheDoorsKeyOpenNoBranchAndNameNoGuest`, and `leg.TestAVisitWaitsForANewLegOnlyUntilItsHelloHasCome` for the time.
