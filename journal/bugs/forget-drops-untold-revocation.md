# forget-drops-untold-revocation

State: fixed. Rank 1. Harm: exposure.

A link that was revoked with no friend up stayed good at a second holder if the member then ran `wick block forget`.

**Found by.** An independent test of claims and links, by a model.

**How it showed.** The first holder was stopped for both commands. Half a minute after its start, the revoked reader still got every page from the follower.

**Cause.** A link's notice was owed only through its block, and went with it.

**Fix.** Every change of the state compares the notices before and after it, and moves any that would vanish to those that the router owes by itself.

**Tried and failed.** Nothing.

**Elsewhere.** New links, giving up, and joining a block that was given up lost such notices too, and are in the test. A notice keeps its block's `--stay-dark`.

**Cost.** The state keeps those notices for good.

**Test.** `home.TestARevocationStaysOwedWhenItsBlockNoLongerHasIt`, which fails with the fix taken out. The finder's script passed with and without its trigger, in two runs of each.
