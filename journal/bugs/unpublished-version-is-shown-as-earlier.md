# unpublished-version-is-shown-as-earlier

State: fixed. Rank 2. Harm: wrong answer.

With two second routers and two edits in a row, a reader could get the first edit from one, and then the version before it from the other.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** A follower went on showing whatever its copy had when a later change came, also a version that had never been published.

**Fix.** It remembers each replaced version's stamps, and shows that only once they are published.

**Cost.** While one second router is stalled, a page that is edited twice waits at the other, as it does at the first router.

**Test.** `holders.TestAVersionThatWasNeverPublishedIsNotShownAsTheEarlierOne`.
