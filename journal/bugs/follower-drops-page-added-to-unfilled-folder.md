# follower-drops-page-added-to-unfilled-folder

State: fixed. Rank 3. Harm: lost data.

A page with an old time, in a rebuild that passed for a restore, went to the follower's bin if the first holder then lost it. No release had this.

**Found by.** An independent test of the fixes to rebuilds, by a model.

**Cause.** [Such a page](new-page-with-old-time-is-not-copied.md) was listed, but the stock did not count it among the folder's files.

**Fix.** The last list marks it, and it counts as missing like any other.

**Test.** `folder.TestAPageThatIsAddedDuringADoubtIsLikeAnyOther`.
