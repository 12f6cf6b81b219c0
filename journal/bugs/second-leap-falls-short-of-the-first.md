# second-leap-falls-short-of-the-first

State: fixed. Rank 3. Harm: wrong answer.

A first holder [leapt](old-disk-gives-too-low-a-floor.md), one follower took that number, and the router stopped before the floor was raised. Its directory was then put back. The next leap was just as long, so that follower, which was off, could stay above the floor and serve replaced files. No release had this.

**Found by.** A random test of put-back directories, in the package's model: 3 or 4 of 400 stories. It was not tried on real routers.

**Cause.** Only a floor told a later run of a leap.

**Fix.** A leap after a start on a copy is four times as long as one for a changed folder. On a directory that has ever been put back, each leap is first told to the mesh as a waiver, and the next starts above that.

**Tried and failed.** A first holder in doubt at first widened its bounds again at each turn, and so chased its own waiver. That failed 77 of 1,200 stories.

**Cost.** One or two more claims for each leap on such a directory. The numbers last for about 2,000 of the longer leaps. Plain use tells the mesh no more than before.

**Elsewhere.** [A snapshot](old-disk-thinks-follower-is-shut-out.md) that does not pass for a copy takes the short leap.

**Test.** `holders.TestAFollowerIsToldAfterTheSameDirectoryWasPutBackTwice`, and `holders.TestNoFollowerServesReplacedFilesWhateverIsPutBack`, which passed 1,200 of 1,200 stories.
