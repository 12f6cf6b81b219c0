# lower-port-moves-followers-copy

State: fixed. Rank 2. Harm: availability.

If a block got a folder on a lower port, or lost its lowest, a follower copied the other folder anew and reset its downloads.

**Found by.** A reading of the code, by a model.

**Cause.** A folder's place in a copy, its seal and its count depend on whether it is the block's main folder, and that was whichever had the lowest port just then.

**Fix.** A folder that has been numbered stays what it was. The first holder finds that in `editions.json`, so no format changes. If the main folder goes, the block has none until a folder comes to a port that is new to it.

**Elsewhere.** The same move ended the state of being set back ([republishing-ends-set-back](republishing-ends-set-back.md)), and had mirrors take the site for another router's.

**Cost.** A follower of 0.3.0, which copies only the main folder, serves none while there is none.

**Test.** `e2e.TestACopyStaysInItsPlaceWhileOtherPortsComeAndGo`. It replaces a test of the offer alone, which knows nothing of what has been numbered.
