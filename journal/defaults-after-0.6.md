# What the defaults cost and gain since 0.6

[Slot keys](slot-keys.md) and tolls are off, so the lab's pages take two round trips, as in 0.6.0. The question was what the changes that are on cost the main job:
measured uplinks, [ailing tunnels](ailing-routers.md) and the notice of sleeping sites. The new build is fe1ca0bc, "journal: record study O with the notice long away".

The builds ran in turn on a virtual machine with 32 AMD EPYC cores, each with its own lab and defaults, in a network that had only loopback. The seeds were fresh, and every run is below.
No run misdelivered a request, gave a wrong byte, lost a claim or gave up a link without a fault.

## Under churn, against 0.6.0

    wick-lab bench --routers 600 --seed SEED --settle 25s

| Seed | Build | Pages failed | Median; 99%; 99.9%, in ms | Routers' cores | Whole run's processor time, s | Downloads failed: 1 MiB; 5 MiB | Stolen by the host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 904171 | 0.6.0 (51a7cbd3) | 0 of 2,924 | 1,436; 5,097; 9,973 | 5.44 | 1,493 | 29 of 411; 14 of 65 | 11% |
| | New | 0 | 1,436; 2,405; 3,560 | 5.91 | 1,544 | 21; 9 | 0% |
| 904172 | 0.6.0 | 0 of 2,794 | 1,423; 2,507; 3,872 | 4.83 | 1,314 | 0 of 410; 1 of 67 | 0% |
| | New | 0 | 1,390; **3,105**; 4,552 | **6.17** | 1,636 | 0; **5** | 0% |
| 904173 | 0.6.0, saturated | 0 of 2,873 | 2,112; 5,685; 8,784 | 7.26 | 1,362 | 72 of 466; 28 of 76 | 51% |
| | New | 0 | 1,452; 2,797; 5,279 | 7.87 | 1,924 | 63; 16 | 0% |

**The median is level, and the slowest 1% shows no gain.** The new build's lies within or below 0.6.0's range, but two of 0.6.0's runs widen that range for other reasons.
In the first, 27 of its slow pages waited behind one full link of 4 Mbit/s, which [a busy site can draw](bugs/crowd-exceeds-one-leg.md) in either build. In the third, the host took half of the processors' time.
In the one pair that had neither, the new build's slowest 1% took 1.24 times as long. Killed routers were the largest cause in both, at 2.1 s of such a page's wait against 1.4. One pair cannot tell that from the luck of the paths.

**The new build took more processor time in every pair.** Its routers used 1.09, 1.28 and 1.08 times the cores, for 2 to 5% more packets. Whole runs, with the lab and the start, took 1.03, 1.25 and 1.41 times as much, and all three lie above 0.6.0's range.
No profile was taken, so the cause is not known. The machine's speed varied too: the lab's own cost went from 18 to 23 µs a packet, and in the new build's last two runs the processors waited 93 and 259 s for the host's, which the lab did not see as stolen. The steadier runs below show 2 to 6%, against another build and with no churn.

## With sleepers and ailing routers

The target is 99% of pages in 2.5 s with none failing, while 30% of routers sleep by turns and 1% ail. The old build is 4b1096cd, whose lab has these flags, and whose routers do not yet leave one that ails.

    wick-lab generate w.json --routers 600 --seed SEED --churn 0 --observers 0 --duration 25s --deadline 15s --sleepers 30 --ailing 1
    wick-lab run w.json --out out --seed SEED --settle 10s

| Seed | Build | Pages failed | Median; 99%; 99.9%, in ms | Routers' cores | Whole run's processor time, s | Downloads failed: 1 MiB; 5 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 618341 | Old | 0 of 908 | 1,550; 9,633; 14,567 | 5.10 | 1,270 | 4 of 149; 12 of 28 |
| | New | 0 | 1,561; 2,326; 2,684 | 5.20 | 1,182 | **5; 15** |
| 618342 | Old | 11 of 942 | 1,603; over 15,000 | 4.82 | 1,171 | 8 of 152; 8 of 24 |
| | New | 0 | 1,521; 2,125; 2,473 | 4.94 | 1,175 | 0; 6 |
| 618343 | Old | 11 of 905 | 1,692; over 15,000 | 4.97 | 1,169 | 17 of 153; 9 of 19 |
| | New | 0 | 1,675; 2,384; 2,693 | 5.27 | 1,202 | 2; 6 |

**The new build meets the target on all three seeds.** The old one's slowest pages spent 10 to 13 s on the ailing routers, and the new one's at most 0.2 s. No run was saturated, and the host took about 0.1%.

These runs are short, so each slowest 1% rests on nine pages. A fetch fails after 15 s, which is too little for many downloads of 5 MiB.
The load begins 30 s after the ailments do and half of the sleepers leave, so the first 30 s are not scored. A sleep lasts hours, so hardly any router wakes or falls asleep under load.

## What was not measured

- The lab told every router its uplink. What measuring one costs or gains needs `--unknown-uplinks`.
- Each link had its whole rate, which is [kinder than a home](members-homes.md).
- The changes ran together, so nothing here is the price of one by itself.
