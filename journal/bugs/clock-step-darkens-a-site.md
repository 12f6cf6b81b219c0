# clock-step-darkens-a-site

State: open. Rank 3. Harm: availability.

If a router's clock is set forward by 5 s or more while one of its friends is off, it neither serves nor reads for 20 s.

**Found by.** An independent check of recorded requests against the promises, by a model, on real routers. A step of 2 s was enough then, and a page took 19 and 23 s.

**Cause.** A virtual machine that has been paused sees only that its wall clock has leapt, and a clock that is set looks the same. So the router catches up as after a sleep, and [waits for the friend who is off](waking-waits-20s.md).

**Fix.** In part. After a step of under 5 s, which is what a time service makes, a router that had caught up does so again only with the friends who were up. It already bears a pause of that length unnoticed, if its wall clock stands still too. A step during a start shortens no wait.

**Not built.** Going by the kernel's uptime alone would miss a paused virtual machine until a friend tells the time. A tunnel that has stayed up across the step would show that there was no long pause, but a friend's verdict on it does not reach the directory.

**Test.** `node.TestAClockThatIsSetALittleForwardTakesNoSiteDown` fails without the fix. `node.TestAClockThatIsSetFarForwardTakesNoSiteDown` is expected to fail.
