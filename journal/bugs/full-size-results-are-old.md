# full-size-results-are-old

State: fixed. Rank 3. Harm: checks.

The main job, the split and the big owner were last played on 9,000 real routers with 0.3.0. Most leak figures are from simulations of earlier code, and memory was watched for only 25 minutes.

**Found by.** A review of the project's history, by a model.

**How it showed.** Each report in journal/figures/reports, and each run in journal/figures/leaks.md, names its commit. The audit's results are single runs.

**Cause.** A run at full size takes 60 machines or more, and this release was tested on one.

**Tried and failed.** Smaller copies of [the big owner](big-owner-returns-to-a-backlog.md) and [the split](split-fails-pages.md) were played. They cannot stand in for the full size.

**Fix.** [The three workloads](../full-size-0.5.md) and [the leak studies](../leaks-0.5.md) were played with 0.5, and the audit's short plans [over a hundred times](../unsteady-tests.md). Memory has still not been watched over days, and the manual gives no figure for that.

**Test.** `internal.TestTheRunsAtFullSizeAreOfALaterRelease`, which reads the reports that the manual cites.
