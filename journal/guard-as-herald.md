# A guard that is also a herald

**Gone,** with 0.1's beacons.

**Problem.** In the study of 9,000 routers, `routing-hand-over` linked 0.16, 0.24 and 0.34% of blocks with 1, 10 and 20% observers, against
0.07% blind. That is a few dozen hits from one run, which could be luck, a fault of the study, or a leak.

## A sharper question

Linking needs the analysis to be right about two blocks, and naming needs a lucky guess among a guard's guests. Both hide a leak that touches
few blocks. So a throwaway build logged each beacon's true guard, and the moment that each herald began. Every block is then a trial of the step
underneath: was the *guard* guessed? Chance is what the same guesses score with the guards shuffled.

The runs have 1,000 routers, about 100 doors, ideal links and no fetches. There are sixteen fresh graphs and seeds. Half claim all blocks at the mesh's start, and half one by one.
Two coalitions of 5% each guess every block, by a fit that knows the guard's waiting rule.

| Blocks | Guesses | Heralds began this far apart (median) | Guard guessed | By chance |
| --- | --- | --- | --- | --- |
| The guard is no herald | 38,190 | 6 ms | 435 | 437 |
| The guard is a herald | 1,820 | 699 ms | **1,769** | 27 |
| The same, since 7a3b374 | 1,824 | 5 ms | 0 | 21 |
| All, since 7a3b374 | 40,020 | | 462 | 459 |

**Cause.** Heralds are drawn evenly from all doors, so now and then one is the guard. The guard delayed the hand-overs that it passed on, and
opened its own at once. The padding that hid every other guard made this one stand out by most of a second.

**Fix (7a3b374).** It waits as long before it opens its own. Only puts to a guard are now `fresh`, so a block with fewer legs waits for nothing.
Leaving the guard out of the draw was not built. A change of guard would need a new beacon, or leave the case open, and over many beacons the
door that is never drawn would show.

## Was that the excess?

The study was repeated at its own commit and seed with the guards logged, and without fetches or churn. Its eleven coalitions made 28 links where
12 were expected, which shuffled owners reach 1 time in 2,500. Fourteen blocks had their guard as a herald, and two of them had one owner. **That pair made 12 of the links.**
Shuffled owners reach the other 16 one time in 9. So the leak was real, and it took a lucky pair for the study to see it.

With 40 owners of 30 blocks each, linking needs no luck. Over four runs, at 5% observers:

| | Pairs of one owner's blocks that were given the same guard | Shuffled |
| --- | --- | --- |
| Before | 2,037 | 1,772, with a standard deviation of 47 |
| After | 1,797 | 1,770 |

| `routing-hand-over`, on the sixteen graphs | Before | After | Blind |
| --- | --- | --- | --- |
| Owners named, 5% observers | 68 | 52 | 42 |
| Owners named, 20% | 35 | 25 | 21 |

Not every count fell. With two blocks an owner, over 24 graphs after the fix, 384 pairs were given the same guard against 339, which is 2.2 standard
deviations. The runs with 30 blocks were made to test that, have five times the pairs, and do not bear it out. At 9,000 routers the study's own
seed still links 0.21% (0.07 to 0.64) at 10% observers, and two fresh seeds link 0.06% and none.

## Wrong guesses

| Guess | What showed it wrong |
| --- | --- |
| The guard waits only for nine doors in ten, so a third of beacons have a late herald | A metric also prices slow uplinks, so the wait is longer than nearly every trip. Under 1 beacon in 500 has one. In a mesh of fast uplinks there should be more |
| Blocks claimed together at the start queue at their guard | Claims made one by one leak alike. Where the guard is no herald, neither way does |
| The blind figure is too low, since the largest holder has 30 blocks | Shuffling the owners gives 10.5 links, and the formula 12.4 |
| One owner's blocks tend to share heralds | Pairs of them shared 12,119, and chance gives 12,143 |
| `routing-centre`'s six hits in a day are the same leak | It uses no times. Two coalitions that see the same heralds guess alike, and the interval is that of three hits. Six fresh seeds gave 6 for 6.9 expected |

The study's scoring was not changed. Its tests allow twice a blind guess, and this leak stayed under that. The new test looks at the start times themselves, and at these blocks apart.

## Left

A guard that heralds is still about 2 ms early, since its hand-over meets no jitter. With 5% and 20% observers it seemed first in 750 of 2,780 and 397 of 1,387
guesses, where a quarter is chance. Observers do not know which blocks those are.
