# new-links-repeat-the-seized-ones

State: fixed. Rank 1. Harm: exposure.

After a seizure, `rekey --new-links` made the very links that the thief had, if the friend who was asked had missed an earlier replacement.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The recipe succeeded beside a friend who was behind. Once the mesh had healed, both of the seized router's links opened the site.

**Cause.** Links derive from a count of renewals, and both routers added one to the same count.

**Fix.** The first renewal after a takeover adds from 4 to 11, and gives the notice of every count between. That passes up to three ordinary renewals which nobody near has seen. [A leap by the clock](second-heir-repeats-new-links.md) has since replaced that.

**Tried and failed.** No other design was built.

**Elsewhere.** A plain rekey may come between the takeover and the new links, so the state remembers the takeover.

**Cost.** From 4 to 11 notices for each block in place of one, at the same moment.

**Test.** `home.TestAnHeirsNewLinksAreNoneThatItsFriendsHaveMissed`, which fails with the fix taken out. The finder's script passed with and without its trigger, in one run of each.
