# follower-republishes-unpublished-copy

State: fixed. Rank 1. Harm: exposure.

A follower published its copy of a folder again, although its member had unpublished it, as soon as the first holder changed how it offered the folder.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The first report had no script left. It showed again on real routers: `unpublish` at the follower, `publish --no-list` at the first holder, and the port was back.

**Cause.** The follower kept no record of the decision. It left out only a copy that was exactly as before.

**Fix.** The state records the ports that the member has declined. While there is one, no copy comes to a further port. Joining again clears that.

**Tried and failed.** Nothing.

**Elsewhere.** A new lower port, and a folder that is unpublished and published again, are in the test. `holder join` returned too early when it was repeated, and now waits for an answer. An old disk of the follower does not know of the decision.

**Cost.** Such a follower copies no further folder until it joins again.

**Test.** `home.TestACopyThatWasUnpublishedStaysSoUntilItsMemberJoinsAgain`, which fails with the fix taken out. `unknown-follower.txtar` plays it on real routers, and failed before the fix.
