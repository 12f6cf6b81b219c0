# one-leg-leaves-by-forbidden-friend

State: fixed. Rank 2. Harm: exposure.

With `--legs 1`, a site's pages went to the allowed friend, came back through the owner, and left by a friend who is not in `first_hop_friends`.

**Found by.** An independent test of the fixes to routing, by a model.

**How it showed.** For 20 pages of 50 KiB, the friend who was not allowed got over 1,000 KiB. No fault was needed: the allowed friend's other link was slow.

**Cause.** A leg straight to a herald could start at a friend who was not feasible, and whose own route led back. Its Open also had a rank that no forwarder would send.

**Fix.** While `first_hop_friends` is set, [every block has two legs](../allowed-friends.md#blocks-with-fewer-legs). A leg to a guard starts only at a feasible friend, and a friend whose routes lead back is given way or left.

**Tried and failed.** Keeping the one leg, and raising the handicap until some herald lay behind an allowed friend. That entry says why it was taken out again.

**Elsewhere.** Sessions outlast their legs, so a download went on by a friend whom `wick set` had just ruled out. It now resumes by an allowed one. A router that was its own guard stayed so under the setting, and no longer does (by reading).
For two legs, see [guard-sends-pages-back-through-owner](guard-sends-pages-back-through-owner.md). A reader whose entry is the owner's or the allowed friend's door still has its own leg cross the owner.

**Cost.** Under the setting, `--legs 1` no longer makes a site quicker.

**Test.** `node.TestPagesDoNotComeBackFromAnAllowedFriendWhoseOtherWayIsSlow`, `node.TestEveryLegStartsAtAFeasibleAllowedFriendAndLeavesALossyOne` and `node.TestADownloadLeavesAFriendWhoIsNoLongerAllowed`, which all fail without the fix.
The finder's script passed three runs of three, and once without its trigger. That friend got 217 to 435 KiB with the trigger and 222 without, presumably on readers' own legs.
