# reinstalled-routers-darken-a-small-mesh

State: fixed. Rank 3. Harm: availability.

Routers that were renewed or replaced within a day counted as absent, so in a small mesh, sites could go dark even on the larger side of a split.

**Found by.** An independent test of keys and links, by a model.

**How it showed.** Four of twelve routers ran `wick renew`, and later five stopped. None of the other seven could read a site among them, in 2 of 2 runs.

**Cause.** It was a price of staying dark by default. A router remembers a door for a day, and for a month once it is outnumbered. It thus counted 16 doors, and missed nine. Nothing links a renewed router to its former door, which therefore looks like one beyond a split.

**Tried and failed.** Counting only the doors in reach towards the 16 made the test below pass. But every small island then passed for a tiny mesh, and `node.TestAnIslandDoesNotLearnThatAnOwnerIsInIt` narrowed an owner down to 8 routers.

**Fix.** [No site is dark by default](../nights.md). One with `--stay-dark` still counts such doors as absent, which errs on the side that its member chose.

**Test.** `node.TestRoutersThatWereReplacedDarkenNoSite` failed before. It also plays the case without replacements, in which the site is read.
