# third-follower-lags-behind-a-relay

State: fixed. Rank 2. Harm: wrong answer.

With three or more second routers, if the first router failed or returned amid an edit, a reader could get the edit from one of them and then the version before from another.

**Found by.** [The model of second routers](../replica-model.md), in 9 of the first 1,000 stories with three followers. One of those had [another cause](restarted-first-holder-publishes-too-soon.md). It was not run with real routers.

**Cause.** Followers agree on a change whose bytes none of them has, and one that then gets the bytes holds the change back while another still shows the version before. A third, which had nothing earlier to show, relayed those bytes. With two followers there is no third.

**Fix.** A follower that has heard two others relays no such change while either is still copying it.

**Elsewhere.** With four followers, the model found [three more causes](notice-misses-one-of-many-followers.md).

**Test.** `replica.TestNoFollowerRelaysFromASecondWhatAThirdStillLacks`. `holders.TestThreeFollowersKeepAPageUpWhoseEditNoneHasCopied` shows that the page stays up.
