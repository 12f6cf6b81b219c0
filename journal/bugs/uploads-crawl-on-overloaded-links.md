# uploads-crawl-on-overloaded-links

State: open. Rank 2. Harm: availability.

Where links are asked for more than they carry, some uploads take over 30 s, or fail.

**Found by.** The audit, in every recorded run of its plan `rough`.

**How it showed.** `audit/run --plan rough --seed 4410982` had 146 late or failed requests among the 7,435 that were owed, at f6d2ca0. All were uploads. Its routers waited for a processor 3.5 times as long as they ran. With 0.3.1 it had 123, on a less busy machine.

**Cause.** The audit's clients do not slow down, so the thin links are always full, and shorter transfers go first. A like load in virtual time, on two meshes of 24 routers with four at 4 Mbit/s, showed that order:
of uploads under 80 KiB, 5% took over 20 s, of those up to 160 KiB 23%, and of longer ones 39%. So did 7% of the pages, which the audit counts as answered once their header has come. No order can finish all that is asked of such a link, and legs do not move with load, which would mark a busy owner.

**Tried and failed.** [Short uploads no longer go behind long downloads](short-upload-waits.md). The plans `overload` and `return` then passed, once each, but this one did no better.
In virtual time, 137 of 714 uploads were late. With an upload keeping its turn when it outgrows its class, 119 were. With uploads sent as pages up to 320 KiB, 89 were. Neither ends the bug, and neither was kept.
With [tunnels that sent their oldest lost payload first](../shares.md), which was later undone, the plan had 97 late requests of 7,459, while its routers waited 5.4 times as long as they ran.

**Elsewhere.** The same run had 24 breaches of **survives**, all [at sites with two holders](other-holder-resets-an-answer.md): 14 UDP conversations, 8 pages and 2 downloads. 0.3.1 had two. Why the pages and downloads broke was not traced.

**A further try.** [Keeping the doors of thin lines shut](crowds-plan-fails.md) did not help. Two runs at a time shared four cores, so their routers waited 13 to 15 times as long as they ran, and requests of all kinds were late.
With that change, 616 of 4,230 were, against 549 of 4,185 without. In a second pair, 536 of 4,035 were, against 515 of 4,561 at f66920cf. All four also failed **survives** and **invited**, which was not traced. A run that waited six times as long had 424 of 5,726.
[Bounding the queues in TCP connections](starved-returns-by-tcp-are-late.md) did not end it either: 160 of 6,385 requests were late, in a run that waited 4.4 times as long as it ran.
That run also had [revoked-download-trickles-on](revoked-download-trickles-on.md).
[Tolls](../tolls.md) take hours to settle, so no plan of the audit has any. Depots carry no uploads.

**Test.** `go test ./internal -run OverloadedLinks -rough` plays that plan, and is expected to fail. It takes five minutes, so CI leaves it out. Its one run, beside other load, had 80 late requests of 7,028.
