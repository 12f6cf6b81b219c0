# one-leg-leaves-by-forbidden-friend

State: fixed. Rank 2. Harm: exposure.

With `--legs 1`, a site's pages went to the allowed friend, came back through the owner, and left by a friend who is not in `first_hop_friends`.

**Found by.** An independent test of the fixes to routing, by a model.

**How it showed.** For 20 pages of 50 KiB, the friend who was not allowed got over 1,000 KiB. No fault was needed: the allowed friend's other link was slow.

**Cause.** A leg straight to a herald could start at a friend who was not feasible, and whose own route led back. Its Open also had a rank that no forwarder would send.

**Fix.** Such a leg starts only at a feasible friend, and [the handicap](../allowed-friends.md#legs-straight-to-heralds) grows until some herald of each block has one.

**Tried and failed.** That alone still failed the script, with 853 KiB. A herald can lie just behind the allowed friend, and readers then reach it through the owner. Such a herald now serves only while no other does.

**Elsewhere.** Sessions outlast their legs, so a download went on by a friend whom `wick set` had just ruled out. It now resumes by an allowed one. A router that was its own guard stayed so under the setting, and no longer does (by reading).
For two legs, see [guard-sends-pages-back-through-owner](guard-sends-pages-back-through-owner.md). A reader whose entry is the owner's or the allowed friend's door still has its own leg cross the owner.

**Cost.** A block with one leg may use fewer of its heralds, and wait about 10 s for the handicap.

**Test.** `node.TestPagesDoNotComeBackFromAnAllowedFriendWhoseOtherWayIsSlow`, `node.TestEveryLegStartsAtAFeasibleAllowedFriendAndLeavesALossyOne` and `node.TestADownloadLeavesAFriendWhoIsNoLongerAllowed`, which all fail without the fix.
With both halves the finder's script passed seven runs of seven, with 1 to 218 KiB by that friend, once with two legs, and once without its trigger.
