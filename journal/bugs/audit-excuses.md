# audit-excuses

State: fixed. Rank 2. Harm: checks.

Three of the audit's excuses were widened for 0.7.0, and one run passed with 127 breaches that it put down to known bugs.

**Found by.** A review of the journal and the history, by a model, which found it in commits 70e90dc9, 6b9b76da and dde1415f but on no list of bugs.

**Cause.** The plan `upgrade-followers` upgraded from 0.6.0, which cannot talk to later releases. So it split the mesh, and restarting routers carried news across that split. Each way in which that failed the plan got an excuse.

**Fix.** The upgrade plans now start from 0.7.0, and count no link as cut. The two releases must serve together throughout.

| Excuse | Now |
| --- | --- |
| Nothing is owed by a follower to which a router has carried news across a split | Gone, with its later extension to a follower that is still searching. In three records of CI's plans with followers, that made 0 to 2 more readings owed, and they were served |
| A restarted follower's 502 counts as its refusal | Gone |
| A copy without a file does not count as having a deletion that was made after the first holder was lost | **It stays.** Two reviews found it right. Without it, the same 503 of [the same open bug](follower-refuses-page-as-first-returns.md) fails a run only if the file happens to be deleted later |

No known bug's name covers a wrong answer. Only four judgements can have one: a late or refused request, a late or refused file, a broken connection, and a rekey that blames a right clock.

**Cost.** A future plan that lets a router cross a lasting split will blame a follower that has rightly stopped. [The entry on that](audit-misses-news-that-crosses-a-split.md) says how to tell.

**What is left.** Seven open bugs still name breaches, and CI passes with those. Each name stops working when its bug is closed.

**Tried and failed.** The commits have no other attempt.

**Test.** `check.TestARouterThatCrossesASplitExcusesNoFollower`, `check.TestAVersionThatWasReplacedLongAgoIsNeverExpected` and `plan.TestNoLinkIsCutDuringAnUpgrade`.
