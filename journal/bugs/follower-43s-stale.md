# follower-43s-stale

State: not shown. Rank 2. Harm: wrong answer.

In one run on a starved machine, a second router was reported to be 43 s out of date, against a promised 15 s.

**Found by.** A test before the release of 0.5.0, whose record was lost.

**Cause.** It is not known. [A stalled meeting](stalled-meeting-serves-old-file.md) had a like effect and is fixed, but nothing ties the two.

**The try.** The four tests of that fix passed five runs of five, in virtual time. No starved run of real routers was made for this entry.
