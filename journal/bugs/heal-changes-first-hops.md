# heal-changes-first-hops

State: fixed. Rank 2. Harm: exposure.

When a split of a small mesh healed, most routers dropped all their guards and entries at once, and some came back with another first hop. Each further guard and first hop is another chance for observers.

**Found by.** Simulated splits of 600 routers.

**Cause.** A door was dropped as soon as the mesh had four times the doors among which it was drawn. These routers had drawn among 50 to 60, and each side of the split opened doors until it had 128.

**Fix.** The growth must last for a random two to six hours. The successor is drawn behind the same friend, and takes the place once its leg works.

| New guards and entries in a split | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 3,120 | 2,791 | 2,522 |
| After | 160 | 137 | 126 |

    wick-lab generate s.json.gz --routers 600 --seed N --split --blocks-each 1 --duration 80s --deadline 20s --load 1.5 --observers 0
    wick-lab sim s.json.gz --out out --seed N --sizes 51200 --warmup 15s --warm --observe=false

The slowest 1% of pages went from 4.6, 4.6 and 3.4 s to 6.1, 4.3 and 5.1 s. On seeds 1 and 3 the added pages are one busy owner's, behind its backlog after the heal. The runs differ in all their draws,
and the old rule may also have helped by giving that owner a second path.

A new router keeps the old rule for a minute after its first draw. Its table may only have paused in filling, and a guard from among its few nearest doors would nearly name it.

**Cost.** A router that joined in an island keeps that island's guards for some hours after the heal. The wait is not stored, so one that never runs for two hours keeps them. A successor is not chosen for its width.

**Test.** `node.TestOutgrownGuardsAreReplacedHoursLaterBehindTheSameFriend` and `node.TestANewRouterDrawsAgainIfItsTableHadOnlyPaused`.
