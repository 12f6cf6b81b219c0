# collapse-when-starved

State: not shown. Rank 2. Harm: availability.

Forty routers on four crowded cores once stopped answering, and the audit's checks **alone**, **invited** and **revoked** failed.

**Found by.** [One run of the audit's plan `full`](../unsteady-tests.md), on far too few cores.

**Cause.** Not traced. That run has not been repeated, so it is not known whether it shows more than [starved-routers-refuse-and-reset](starved-routers-refuse-and-reset.md).
A starved reader refuses a stranger's link early, as it does any other, which is enough to fail **invited**.
