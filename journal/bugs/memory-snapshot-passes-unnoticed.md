# memory-snapshot-passes-unnoticed

State: fixed. Rank 2. Harm: wrong answer.

A virtual machine that was put back with its memory could print revoked links as good while its router was stopped.

**Found by.** A review of the journal and the history, by a model, which found it in [the design for routers that have not been checked](../unchecked-routers.md) but on no list of bugs.

**Cause.** The machine's memory vouched for the state, and went back with it.

**Fix.** The memory also has when the machine started, as its clock has that. A machine that is put back has its clock set forward, which moves that time, and the state is then in doubt until the router has caught up. Sleep does not move it.
No virtual machine was tried: the test puts back the state and both memos.

**What is left.** [A machine whose clock stays behind](memory-snapshot-with-its-clock.md).

**Cost.** After the clock has been set by over 10 s, a stopped router gives spare links, as after the machine's start.

**Tried and failed.** The commits have no other attempt.

**Test.** `home.TestAMachineThatIsPutBackWithItsMemoryGivesOutNoRevokedLink`.
