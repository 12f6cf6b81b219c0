# erasure-misses-the-former-copy

State: fixed. Rank 2. Harm: exposure.

If a second router had joined again with a new folder, an erasure succeeded although the text stayed readable in the former one, and nobody was told.

**Found by.** An independent test of the operator's tools, by a model. Release 0.7.0 has it too.

**Cause.** The router remembered only its present folder. Joining spoke of the former one only if that had a bin.

**Fix.** The new folder names those that the follower has left. While one still has a copy, each receipt says so, and the erasure fails with that reason. Joining tells the member to delete it.

**Not chosen.** To erase in the former folder as well would remove files from what is now its member's own. To refuse the new folder would shut out a member whose disk is failing.

**Cost.** Every erasure fails until that folder is deleted, also of a path that it never had. The rest is still erased.

**Elsewhere.** A former folder is not known if its disk is away at the time, if the member has moved it, or if it was left under an earlier release or by `wick site forget`. The home page still suggests a new folder, since it cannot know the site before the invitation is typed.

**Test.** `e2e.TestNoErasureSucceedsBesideACopyThatASecondRouterHasLeft`.
