# notice-misses-one-of-many-followers

State: fixed. Rank 2. Harm: wrong answer.

With many second routers, if the first router failed just after an edit while some were stalled, a reader could get the edit from one of them and then the version before from another.

**Found by.** [The model of second routers](../replica-model.md) with four followers: the second cause in 1 of 1,500 aimed stories, and the others in stories that were written for the first. It was not run with real routers.

**Causes and fixes.**

1. The third and all later followers shared one notice, so two could give it at once and each take it for its own. Each of the seven now has its own.
2. A follower got the edit by way of another, and gave its notice at once. A third went on in spite of that, since its meeting with the failed first holder still seemed alive. That word must now answer a ping from after the notice.
3. A follower that another had vouched for vouched for a third, which went on showing an earlier version unknown to the notice's giver. One that goes on now gives its earlier versions up.

The last two apply only from three followers on. With two, neither can happen, and they would refuse pages.

**Cost.** A follower looks for seven notices in place of three, once or twice a second. Among three or more, a notice can stop a follower for a few seconds although the first holder is up.

**Test.** `replica.TestANoticeStopsEachOfManyFollowersUntilItHasTheChanges` has a story for each.
