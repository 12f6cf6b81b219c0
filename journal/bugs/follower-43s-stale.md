# follower-43s-stale

State: closed. Rank 2. Harm: wrong answer.

In one run on a starved machine, a second router was reported to be 43 s out of date, against a promised 15 s.

**Found by.** A test before the release of 0.5.0, whose record was lost.

**Cause.** It is not known. [A stalled meeting](stalled-meeting-serves-old-file.md) had a like effect and is fixed, but nothing ties the two.

**The try.** The four tests of that fix passed five runs of five, in virtual time. Twelve real routers, of which three held a changing folder, were then run on one core. The oldest of 1,129 answers was 1.4 s old. With 24 busy loops on that core too, the oldest of 667 was 6.9 s old. That is one run each, with no other fault.

**Closed.** Its record is lost, and it is from before the rule that [no reader sees an edit until each follower has it or is stopped](../publishing-a-change.md). It was not explained.
