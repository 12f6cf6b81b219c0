# receipt-times-a-scripts-next-command

State: fixed. Rank 2. Harm: exposure.

A friend could tell that claims which a script made one after another were its neighbour's. No release had this.

**Found by.** An independent test of [sealed copies with receipts](../testing-saved-at-a-friend.md), by a model.

**Cause.** A command ended as soon as a friend's receipt came. So the next began just after a page that the friend had seen, and its claim or list of readers showed in the mesh a fixed time later.
The pages themselves depend on nothing, but the member's acts had come to depend on the pages.

**Fix.** A command that has waited ends at a random time between the receipt and the next page.

**Tried and failed.** Neither of these was built. To delay only a change that follows in the same gap costs nothing, but misses a script that pauses or goes on to read a site.
To end every command a fixed time after its start takes about 5 s, and 1.5 s on a router that has just started.

**Cost.** Half a gap, which is 1.5 s on average for a single command. A script's next command mostly leaves in the same page as before.

**Test.** `e2e.TestAFriendCannotTellByAPageWhenACommandEnds` fails without the fix.
