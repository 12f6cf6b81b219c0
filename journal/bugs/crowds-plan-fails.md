# crowds-plan-fails

State: open. Rank 2. Harm: availability.

In a small mesh, a reader who asks for many pages may get them late or not at all, because its router has chosen a relay on a narrow line.

**Found by.** [The audit's plan `crowds`](../audit-0.5.md). With the seed 284409839, 0.5.0 had 499 of 2,515 requests late or failed.

**Cause.** A small mesh opens every router's door, and a router knows the width of its line only if its member has set it. An entry is drawn without regard to width, and all of a reader's pages cross it.
The test shows that this is enough. That it is the only cause in the plan is not shown.

**Fix.** None. After the fixes for [late visitors](honest-split-takes-50s.md) and [full holders](crowd-and-kill-take-50s.md), one run of that seed had 173 of 2,706 late or failed, and 58 unfinished. Runs differ by more than that.
A reader must not change its entry under load, since a site could then move it at will. It would have to measure its two entries once, before it uses either.

**Test.** `node.TestACrowdIsServedThoughAReaderHasDrawnANarrowEntry` is expected to fail. No page is late in it if the entry's line is wide.
