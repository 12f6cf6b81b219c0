# second-heir-repeats-new-links

State: open. Rank 2. Harm: exposure.

If you follow the recipe for a seizure twice in one day, the second time beside a friend who has missed the first, the new links can be the ones on the seized router. So they can if you replace the links on an old disk, beside a friend who has missed the last replacement. Run `wick rekey --all --new-links` again once that friend is connected.

**Found by.** The fix for [new-links-repeat-the-seized-ones](new-links-repeat-the-seized-ones.md), by a model.

**How it showed.** Two heirs that started from one count drew the same leap one time in eight, on whatever days. If the later one drew the shorter leap, its next plain rekey went to the seized links.

**Cause.** Links must come back from paper, so they derive from a count that the mesh can tell, and an heir cannot know a count that no friend has.

**Fix.** In part. An heir's first renewal now moves the count into a range that belongs to its claim's day, so its links are none of an earlier day's, and rank above them. Paper finds the range by one notice for each day. Within a day only the leap tells two heirs apart, as nothing [orders their claims](rekey-loses-to-rival-of-same-day.md) either.

**Tried and failed.** A random salt, stored in a notice, was ruled out by reading: a backup could not then find the revocations that were made under links which it has missed. Moving the count at every renewal would cover the old disk, but 0.3.1 could then recover no renewed links at all.

**Elsewhere.** A clock that is behind puts an heir into an earlier day's range.

**Cost.** An heir gives from 8 to 22 notices for each block, in place of 4 to 11. From then on its backups have version 4, which 0.3.1 refuses, and 0.3.1 recovers other links from paper. Recovering a renewed block takes one key operation for each day since 1 January 2026.

**Test.** `home.TestHeirsOfDifferentDaysNeverMakeTheSameLinks` fails without the fix. `home.TestTwoHeirsOfOneDayNeverMakeTheSameLinks` is expected to fail. Different days were played only in that test, with a simulated clock.
