# forward-stays-shut

State: fixed. Rank 3. Harm: availability.

A forward whose port was in use when the router started stayed shut after the port was free.

**Found by.** An independent test of connectors, by a model.

**How it showed.** The port was taken for 3 s, and the forward was still shut 70 s later.

**Cause.** A port that failed was tried again only at a command.

**Fix.** The router tries it again each second.

**Tried and failed.** Nothing.

**Elsewhere.** So it does with the metrics port, and with a proxy port that was changed while it ran.

**Cost.** None.

**Test.** `daemon.TestAForwardOpensOnceItsPortIsFree`, which fails without the retries. The finder's script passed in two runs, and in one with its trigger left out.
