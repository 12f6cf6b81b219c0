# receipt-times-a-scripts-next-command

State: fixed. Rank 2. Harm: exposure.

A friend could tell that claims which a script made one after another were its neighbour's. No release had this.

**Found by.** An independent test of [sealed copies with receipts](../testing-saved-at-a-friend.md), by a model.

**How it showed.** Of 20 commands, all ended within 200 ms of a page's arrival at the friend.

**Cause.** A command ended as soon as a friend's receipt came. So the next began just after a page that the friend had seen, and its claim or list of readers showed in the mesh a fixed time later.
The pages themselves depend on nothing, but the member's acts had come to depend on the pages.

**Fix.** A command that has waited ends at a random time between the receipt and the next page.

**Tried and failed.** Neither of these was built. To delay only a change that follows in the same gap costs nothing, but misses a script that pauses or goes on to read a site.
To end every command a fixed time after its start takes about 5 s, and 1.5 s on a router that has just started.

**Cost.** Half a gap. In virtual time, 40 runs of `link add` at random times took 3.0 s on average and 5.7 s at most, in place of 1.8 s and 3.6 s. Each right after the last, they took 3.2 s in place of 3.1 s.

**Test.** `e2e.TestAFriendCannotTellByAPageWhenACommandEnds` fails without the fix.
