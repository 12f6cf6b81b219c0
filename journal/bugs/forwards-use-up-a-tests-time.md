# forwards-use-up-a-tests-time

State: fixed. Rank 3. Harm: checks.

`e2e.TestATakeoverThatIsUnderWayOutlastsARetirement` once ran out of time before its fault began.

**Found by.** A run of all checks.

**Cause.** Its set-up tries until a download begins at one of three holders, and each try added a forward. That command now [waits for a friend](../saved-at-a-friend.md), so a try took about 10 s in place of 4, and eleven unlucky ones used up three minutes.

**Fix.** Twelve forwards are added side by side, and share one wait. In 32 runs the slowest set-up took 63 s, against 116 s before and 43 s in 0.6.0. The faults, limits and assertions stay.

**Tried and failed.** One forward for all tries failed 27 of 32 runs, since its connections are one visit, and keep to one holder.
