# site-stays-full-after-a-crowd

State: open. Rank 2. Harm: availability.

A site on a narrow line can go on refusing all visitors as overloaded for over a minute after a crowd has left.

**Found by.** An independent test of the core, by a model, and reruns of its script. On eight real routers, a site on 2 Mbit/s was asked for 3,600 files in a minute, while three links were cut in turn.
In two of six runs, on a busy machine, every request of the next 70 s was refused. In three, the slowest request made 30 s or more after the crowd took 31 to 37 s, and in one 22 s.

**Cause.** Not traced on real routers, where six runs that logged the holder's queues did not show it. One cause is shown in virtual time. A holder keeps room for an answer for only 0.1 s, so a program that stalls for seconds is given every visitor that comes meanwhile. None is admitted until those answers have left.

**Tried and failed.** Counting each waiting answer at its whole size did not help: one of the two bad runs had that.

**What to try.** Keep that room for longer, while other answers wait for the leg.

**Test.** `session.TestASlowProgramIsGivenNoMoreVisitorsThanItsLegSoonCarries` is expected to fail.
