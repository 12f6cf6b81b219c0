# false-messages

State: fixed. Rank 1. Harm: wrong answer.

`wick join` said "You have joined" just after the inviter had removed that friend. `wick mirror` advised running it again later where that never helps. With a reader named main from an earlier release, `wick link remove SITE main` seemed to revoke the main link.

**Found by.** Independent tests of the writers' features and the operator's tools, and the project's own audit, all by models.

**Cause.** `join` believed a tunnel that had yet to time out. `mirror` gave one advice for every kind of failure. `link remove` did not say which link it had taken.

**Fix.** `join` waits until something has come through the tunnel since it began. `mirror` advises another run only if some name's failure can pass by itself. `link remove` says that it was the reader's link.

**Cost.** A repeated `join` waits for one heartbeat.

**Tried and failed.** Nothing.

**Test.** `e2e.TestARemovedFriendIsNotToldThatTheyHaveJoined` and `mirror.TestOnlyAFailureThatCanPassCallsForAnotherRun`. The third message has none.
