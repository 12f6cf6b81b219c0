# commands-hide-what-no-friend-keeps

State: fixed. Rank 3. Harm: wrong answer.

Some commands succeeded as if a friend had their change, and an old disk lost it: `wick allow`, `wick site rename`, a friend's new address, and a secret link while no friend was confirmed.

**Found by.** An independent test of [sealed copies with receipts](../testing-saved-at-a-friend.md), by a model.

**Cause.** The wait asks whether friends have all of the sealed copy, and not whether that brings the change back. It has no agreements and no keys. An old disk keeps its own name for a site and its own address for a friend, since items have no order.

**Fix.** Those commands say "only on this disk", and so do `wick restore` and `wick keys recover` of the keys.

**Elsewhere.** An old disk also lacks a confirmation or a resumption, and `wick status` then asks for it again.

**Test.** `e2e.TestACommandSaysWhatNoFriendWouldBringBack` and `e2e.TestASecretLinkIsOnlyOnThisDiskUntilAFriendIsConfirmed` fail without the fix.
