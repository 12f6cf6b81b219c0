# release-fetch-passes-the-monthly-cap

State: fixed. Rank 3. Harm: wrong answer.

A router past its monthly cap went on sending an offered release to any friend who asked.

**Found by.** An independent test of the operator's tools, by a model. In 3 of 3 runs, two fetches of 3 MB cost about 8 MB.

**Cause.** A release travels beside the tunnels, where the cap was not looked at.

**Fix.** A capped router answers no request for pieces, also in the middle of a fetch.

**Tried and failed.** Nothing.

**Cost.** The friend is given no reason, so the command names the cap among the possible ones after 20 s.

**Test.** `e2e.TestARouterPastItsMonthlyCapSendsNoRelease`.
