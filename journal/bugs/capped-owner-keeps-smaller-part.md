# capped-owner-keeps-smaller-part

State: fixed. Rank 2. Harm: availability.

Past its monthly cap, a router that was the only link between two parts of the mesh could serve its sites to the smaller alone, while `status` called them reachable.

**Found by.** An independent test of the fixes to routing, by a model.

**How it showed.** With parts of 12 and 9 routers, a reader in the larger waited 30 to over 90 s. With one leg, up to 4 of 24 sites never answered.

**Cause.** A part was left only if it had under half the doors of the other. And a herald counted as reached in whichever part it lay, so a block whose heralds were all in the smaller one took no fallback heralds.

**Fix.** A friend is apart when it offers under half of *the doors that the best friend offers*, however many others it has. Named and fallback heralds count only in [the part that is served](../allowed-friends.md#past-the-cap).

**Elsewhere.** Polls and tests now use the same heralds. The smaller part is still [not served](capped-owner-keeps-cut-off-guard.md).

**Cost.** None.

**Test.** `node.TestACappedOwnerServesTheLargerOfTwoLikeParts`, which fails without the fix for each number of legs. The finder's script passed two runs of two, once each with `--one-leg` and `--small`, and once without its trigger. No page took over 3 s.
