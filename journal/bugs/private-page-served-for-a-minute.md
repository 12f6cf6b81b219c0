# private-page-served-for-a-minute

State: fixed. Rank 2. Harm: exposure.

A private page that was switched on after the site had been published was served for up to a minute.

**Found by.** An independent test of privacy, by a model.

**Cause.** A verdict that let visitors in was kept for a minute.

**Fix.** A request for such a page is judged when it is made. It is the same change as for [status-page-of-another-host-name](status-page-of-another-host-name.md), and has the same limit under TLS.

**Cost.** See that entry.

**Test.** `program.TestAPrivatePageIsJudgedUnderTheVisitorsNameAndAtOnce`, which fails on the code before the fix. The finder's script passed with and without its trigger, in two runs of each.
