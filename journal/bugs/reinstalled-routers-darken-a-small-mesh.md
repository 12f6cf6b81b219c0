# reinstalled-routers-darken-a-small-mesh

State: open. Rank 3. Harm: availability.

Routers that were renewed or replaced within a day count as absent, so in a small mesh, sites can go dark even on the larger side of a split. `wick claim NAME --stay-dark=false` serves them.

**Found by.** An independent test of keys and links, by a model.

**How it showed.** Four of twelve routers ran `wick renew`, and later five stopped. None of the other seven could read a site among them, in 2 of 2 runs.

**Cause.** It is a price of [staying dark](island-shows-its-owners.md). A router remembers a door for a day, and for a month once it is outnumbered. It thus counted 16 doors, and missed nine. Nothing links a renewed router to its former door, which therefore looks like one beyond a split.

**Tried and failed.** Counting only the doors in reach towards the 16 made the test below pass. But every small island then passed for a tiny mesh, and `node.TestAnIslandDoesNotLearnThatAnOwnerIsInIt` narrowed an owner down to 8 routers.

**Test.** `node.TestRoutersThatWereReplacedDarkenNoSite`, which is expected to fail. It also plays the case without replacements, in which the site is read.
