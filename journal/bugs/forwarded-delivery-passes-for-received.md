# forwarded-delivery-passes-for-received

State: fixed. Rank 1. Harm: wrong answer.

New manuscripts could land in `received before`, if a retired second router had sent them on to another and then joined again.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** A follower marked a delivery as collected once any of the inbox's routers had taken it. It cannot tell which one answers.

**Fix.** Such a delivery now has [the mark of one that was only given out](last-collected-file-passes-for-new.md). It lands among the new files.

**Cost.** Its name starts with `perhaps received before` if it is collected from the follower that had sent it on, though it may be new.

**Tried and failed.** The tester's script wants the plain names, and so still fails. The inbox could tell a retired follower which router has taken a delivery, but that would show a seized follower when the owner is online.

**Test.** `inbox.TestWhatHasOnlyGoneToAnotherFollowerIsNotCalledReceived`.
