# second-heir-repeats-new-links

State: open. Rank 2. Harm: exposure.

If the friend whom you ask after a seizure has been cut off since before an earlier recovery with `--new-links`, the new links can be the ones on the seized router. Run `wick rekey --all --new-links` again once that friend is connected.

**Found by.** The fix for [new-links-repeat-the-seized-ones](new-links-repeat-the-seized-ones.md), by a model.

**How it showed.** Two heirs that start from one count draw the same leap one time in eight. By reading, four or more missed renewals can meet a leap too, and a first router on an old disk takes no leap.

**Cause.** Links must come back from paper, so they derive from a count that the mesh can tell, and an heir cannot know a count that no friend has.

**Fix.** None. The renewing claim's generation could be mixed into the links, and stored in the version of the notice that ends the old ones. That was not built: it changes backups, and 0.3.1 would recover other links from paper.

**Tried and failed.** The leap leaves this part.

**Elsewhere.** An heir whose count is below the seized router's is superseded once it learns so, which opens nothing.

**Cost.** None.

**Test.** `home.TestTwoHeirsInTurnNeverMakeTheSameLinks` is expected to fail.
