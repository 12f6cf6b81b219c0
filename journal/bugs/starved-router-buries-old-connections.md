# starved-router-buries-old-connections

State: fixed. Rank 2. Harm: crash or hang.

A router that was short of processor time served its newest connections first, so a dozen older ones could wait until their deadline.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** Three copies of a test of the lab on one core always failed.

**Cause.** The admission gave every place to the newest, and never refuses the last 32.

**Fix.** Every fourth place goes to the connection that has waited longest.

**Cost.** In an overload, one page in four is a late one.

**Test.** `engine.TestNewerConnectionsKeepNoOlderOneWaitingForEver` fails without the fix. The lab's test was not run again on one core.
