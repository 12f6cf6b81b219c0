# starved-returns-by-tcp-are-late

State: not shown. Rank 2. Harm: availability.

On a starved machine, requests took up to 50 s after routers had returned over lines that pass only TCP.

**Found by.** The audit's plan `return-tcp` with seed 485423929, at f66920cf. Of 720 requests 14 were late, and 2 of 815 connections broke.

**Cause.** It is not known. Its 32 routers had four cores, and waited twice as long as they ran.

**Elsewhere.** A fault script with 42 faults and seed 793070, whose routers waited longer than they ran, had one download of 5,857 requests fall silent for 33 s. That is not traced either.

**The try.** Neither has been played again with cores to spare.
