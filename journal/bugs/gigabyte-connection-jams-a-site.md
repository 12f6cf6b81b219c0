# gigabyte-connection-jams-a-site

State: fixed. Rank 1. Harm: crash or hang.

Once one connection had carried 1 GiB, a few pages on it stopped all sites of that router, for every reader.

**Found by.** An independent test of the core, by a model.

**Cause.** A guard's count of a flow's bytes stopped at 1 GiB, so its reports took nothing more out of the leg's window. Bytes that no report names should leave the window after 16 s, but each acknowledgement on the flow began that time again.

**Fix.** The count wraps, and both ends compare it so. The 16 s run from the last report of progress. The holder's own count would also have overflowed at 2 GiB on 32-bit machines. The other counts of a flow or stream have 64 bits, or are meant to saturate.

**Cost.** A leg that carries nothing is given another window's worth every 16 s.

**Tried and failed.** Nothing.

**Test.** `flow.TestReportsSettleAFlowThatHasCarriedGigabytes` and `flow.TestUnreportedBytesLeaveTheWindowThoughTheirFlowWritesOn`. The finder's script passed once with its trigger, and once without.
