# withdrawal-is-unstored-without-a-word

State: fixed. Rank 1. Harm: exposure.

`unpublish`, `unserve`, `friend remove` and the like succeeded without a word when no friend had stored the withdrawal, so an old disk could undo it.

**Found by.** A review of the project's known limits, by a model.

**How it showed.** With the router stopped or no friend up, the commands printed only their usual words.

**Cause.** They waited 5 s at most, and dropped the outcome.

**Fix.** They wait for up to 30 s while a friend is up, and say so if none has stored the notice. The router goes on trying.

**Tried and failed.** Nothing.

**Elsewhere.** `allow --undo` does the same. `publish` was missed at first: [publish-does-not-wait-for-withdrawal](publish-does-not-wait-for-withdrawal.md).

**Cost.** A command can take 30 s in a mesh that does not answer.

**Test.** `cli.TestScripts/untold`, which runs real routers and fails without the wait.
