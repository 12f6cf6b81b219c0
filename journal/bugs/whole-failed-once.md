# whole-failed-once

State: not shown. Rank 2. Harm: checks.

In one run of the audit, a cut-off stream seemed to end cleanly. The audit's own service was then changed, and the old record cannot prove that it was at fault.

**Found by.** A review of the project's history, by a model.

**How it showed.** [The first inquiry](../audit.md#a-reset-that-the-service-dropped) found that the service dropped a reset which its write had got, and that spoilt builds still fail **whole**.

**The try.** **whole** had no breach in 13 runs of `short` on a busy machine, one of `holders` and one of `followers`, with over 380 cases each. `short` stops every router under load, which was the trigger. The old seed was then played once on one machine, with 40 routers that waited 11 times as long as they ran. **whole** held in all 13,013 cases. [Other checks failed](../unsteady-tests.md#a-hunt-through-every-test).

**Elsewhere.** Other ways to make a cut-off transfer look whole were real, such as [through a Unix socket](unix-socket-cut-upload-looks-whole.md) and [with `--tell-reader`](reader-header-hides-breaks.md). The audit uses neither.

**Test.** `play.TestAnEchoTellsAResetFromAnEndBeforeItsHeader`, unchanged.
