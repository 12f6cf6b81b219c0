# collapse-when-starved

State: not shown. Rank 2. Harm: availability.

Forty routers on four crowded cores once stopped answering, and the audit's checks **alone**, **invited** and **revoked** failed.

**Found by.** [One run of the audit's plan `full`](../unsteady-tests.md), on far too few cores.

**Cause.** Not traced. A starved reader refuses a stranger's link early, as it does any other, which is enough to fail **invited**.

**The try.** The plan was played three times with the seed 29989359, on four cores that other work shared. The routers waited nine to eleven times as long as they ran. None collapsed, and those three checks had no breach.
Of about 10,000 requests, 212 were late or failed at f66920cf, and 131 and 165 with [the longer wait for silent friends](silent-friend-hides-a-rekey.md). So did 2, 1 and 0 takeovers. That looks like [starved-routers-refuse-and-reset](starved-routers-refuse-and-reset.md), but was not traced.

**A later sight.** 600 routers of 0.6.0 on three cores [never finished starting](lab-calls-a-missing-claim-a-wrong-one.md), and answered nothing. On four they were ready after 156 s. That is one run each.
