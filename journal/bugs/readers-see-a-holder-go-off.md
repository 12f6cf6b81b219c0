# readers-see-a-holder-go-off

State: open. Rank 2. Harm: exposure.

Any reader of a site with a second router can tell when its first router is off, and so compare that with members' absences.

**Found by.** Two fixes, whose price it is: [a mirror says when it may be out of date](mirror-is-up-to-date-on-a-followers-word.md), and [a port is not called closed while a holder is away](refusals-outrun-a-late-holder.md).

**Cause.** A true answer depends on who is there. A reader with a changed router could already watch holders come and go, but now an ordinary command tells which one it is. A site with one router shows the same.

**How much it shows.** A mirror sees each absence of the first router of over 25 s, which is no more than polling sees of a lone owner. [Run C](../figures/leaks.md#runs) scored that: a day's polling names 5.7% of owners, and 12.9% together with visits, against 7.7% by visits alone. It was not run again for sites with two routers.

**Tried and failed.** The design without this leak is that of 0.5.0, in which one run left 14 old files in mirrors that were called up to date.
No design has both. This bug's test and `e2e.TestAMirrorSaysThatTheFirstRouterMayHaveLaterFiles` each run a mirror while the first router is off, and ask for opposite statuses. To hide the absence, the command must end alike whether or not that router is there. Then it either says "up to date" without knowing, or never says so of any site with a second router, and scripts that mirror one always fail.

**Test.** `e2e.TestAMirrorCannotTellThatTheFirstRouterIsOff`, which is expected to fail.
