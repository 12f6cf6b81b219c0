# readers-see-a-holder-go-off

State: open. Rank 2. Harm: exposure.

Any reader of a site with a second router can tell when its first router is off, and so compare that with members' absences.

**Found by.** Two fixes, whose price it is: [a mirror says when it may be out of date](mirror-is-up-to-date-on-a-followers-word.md), and [a port is not called closed while a holder is away](refusals-outrun-a-late-holder.md).

**Cause.** A true answer depends on who is there. A reader with a changed router could already watch holders come and go, but now an ordinary command tells which one it is. How many owners this names was not measured. A site with one router shows the same.

**Tried and failed.** Nothing was built. A mirror could never say that it is up to date, and a site with several holders never that a port is closed.

**Test.** `e2e.TestAMirrorCannotTellThatTheFirstRouterIsOff`, which is expected to fail.
