# returning-follower-takes-the-site-down

State: fixed. Rank 2. Harm: availability.

After the first holder's directory, but not its folder, was put back, the return of a follower that had missed two edits took the site down until `wick confirm`. No release had this.

**Found by.** An independent test of followers under load, by a model.

**How it showed.** Both holders were up, and each left readers to the other.

**Cause.** The first holder gave way to any follower with files of a lost time, even one that was below the floor and took no readers.

**Fix.** It gives way only to one that is not out of date.

**Cost.** The first holder still cannot show that its files are the later ones, so the follower copies nothing until the member confirms, as `status` asks.

**Test.** `holders.TestAFirstHolderLeavesNoReadersToAFollowerThatTakesNone`. The finder's script passed once with its trigger, and once without.
