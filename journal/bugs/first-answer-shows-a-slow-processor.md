# first-answer-shows-a-slow-processor

State: open. Rank 3. Harm: exposure.

A visitor can time how long a site's router takes to open a first request, and so tell a small board from a desktop computer.

**Found by.** The design of [slot keys](../slot-keys.md).

**Cause.** The holder opens a capsule only once the hello has waited out its leg's padding. That takes 6 ms on a server and 50 ms in a 32-bit build, and a hello without a capsule gives the time to compare with.

**What would end it.** Opening the capsule during the padding, for any machine that is quicker than that. The leg would have to show its owner a hello before it is due.

**Test.** `node.TestAnAnswersTimeDoesNotShowHowLongAPairingTakes`, which is expected to fail.
