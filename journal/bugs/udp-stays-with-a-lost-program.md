# udp-stays-with-a-lost-program

State: fixed. Rank 2. Harm: availability.

If a site's UDP program ended on one of its two routers, a client that kept sending never reached the other.

**Found by.** An independent check of a record against the promises, by a model, on real routers.

**Cause.** The holder took the system's refusals for lost datagrams, and the client's own datagrams kept the conversation alive.

**Fix.** The holder resets a visit whose program has refused datagrams for 5 s. Forwards and `wick tun` then dial again, and a holder without the program sends them on.

**Cost.** A Go program's connection gets an error if the site's program is away for longer, and must dial again. A holder on Windows hears no such refusals.

**Tried and failed.** A reset at the first refusal was weighed and not built, since every restart of a program would then end those connections.

**Test.** `program.TestAVisitorByUDPOutlastsARestartButNotAProgramThatHasGone`.
