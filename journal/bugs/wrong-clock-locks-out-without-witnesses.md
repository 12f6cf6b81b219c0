# wrong-clock-locks-out-without-witnesses

State: fixed. Rank 2. Harm: availability.

A router that starts while most of the mesh is out of reach cannot check its clock. If a reader's date is then behind that of an unlisted site's router, the site does not answer. A clock that is two hours wrong does that for two hours a day.

**Found by.** An independent test of day keys and witnesses, by a model.

**Cause.** The reader seals its link to a key that the holder has erased. The holder says so only for today's key, or a revoked reader could always learn that it is up.

**Tried and failed.** Considered and not built: a reader without witnesses could try tomorrow's key after silence. An entry that drops controls and hellos could then keep links readable for a day longer.

**Fix.** A reader without witnesses uses no day key, and [sends its pass after the handshake](seizure-reads-link-and-path.md).

**Cost.** A round trip.

**Test.** `node.TestAWrongClockLocksNoReaderOutOfAnUnlistedSiteInAnIsland` failed before.
