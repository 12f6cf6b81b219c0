# page-hides-waiting-first-friend

State: fixed. Rank 2. Harm: availability.

A newcomer who waited for the member's word showed under Friends as merely invited, with no check words, button or badge.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** The page listed unconfirmed friends, and ignored an invitation's applicant.

**Fix.** Both are shown as newcomers, and counted in the badge.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `cli.TestAWaitingFirstFriendIsConfirmedOnThePage`.
