# readers-see-a-holder-go-off

State: open. Rank 2. Harm: exposure.

Any reader of a site with a second router can tell when its first router is off, and so compare that with members' absences.

**Found by.** Two fixes, whose price it is: [a mirror says when it may be out of date](mirror-is-up-to-date-on-a-followers-word.md), and [a port is not called closed while a holder is away](refusals-outrun-a-late-holder.md).

**Cause.** A true answer depends on who is there. A reader with a changed router could already watch holders come and go, but now an ordinary command tells which one it is. A site with one router shows the same.

**How much it shows.** Among six routers in virtual time, a mirror was started 1, 10, 20, 30 or 60 s after the first router's death. All 50 exited with 4, and none of 10 did while that router was up.

We then scored such polls on the logs of [study P](../leaks-0.6.md), in which 5% of 1,000 routers observe for a day. The analysis blames the router that was seen away at most of the polls that exit with 4.
The polls are modelled, and no other fault gives that status, so real observers may do worse. A lone owner's polls also fail with its relays, and name 3.9% in study C.

| Polls in the day | First routers named, % | With the times shifted by half a day |
| --- | --- | --- |
| 24 | 4.0 (3.0 to 5.3) | 0 |
| 96 | 14.2 (12.2 to 16.4) | 0.07 |
| 1,440 | 18.9 (16.6 to 21.4) | 0 |

**Tried and failed.** The design without this leak is that of 0.5.0, in which one run left 14 old files in mirrors that were called up to date.
We also built a mirror that always exits with 0. `e2e.TestAMirrorSaysThatTheFirstRouterMayHaveLaterFiles` then failed in 10 of 10 runs, and a mirror just after the death still took 15 to 20 s, which shows it too.
No design has both. This bug's test and that one each run a mirror while the first router is off, and ask for opposite statuses. To hide the absence, the command must end alike whether or not that router is there. Then it either says "up to date" without knowing, or never says so of any site with a second router, and scripts that mirror one always fail.

**Test.** `e2e.TestAMirrorCannotTellThatTheFirstRouterIsOff`, which is expected to fail.
