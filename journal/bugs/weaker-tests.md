# weaker-tests

State: fixed. Rank 2. Harm: checks.

Six tests were loosened for 0.7.0, and none of them named a bug for what it let pass.

**Found by.** A review of the journal and the history, by a model, which found it in commits 2a188c73, 5d10e495, 37b44a21, 20409e90 and f11f21e0 but on no list of bugs.

**Cause.** Each was changed to fit new code or an unlucky draw, as the table says.

**Fix.** Two are back as they were. Three earlier forms would fail a right program, so they have successors. The sixth has lost its trigger.

| Check | How it was loosened | Now |
| --- | --- | --- |
| Planted loss must be blamed on loss | A silent tunnel passed too | It is back. It passes with its own seed and with 29 others, so its failure before 0.7.0 can no longer be traced |
| A slow line is not flooded | A third of the draws could fail | No draw may. The two slowest lines do fail, which is [an open bug](slowest-lines-keep-a-queue.md) |
| Routing links no blocks | One run was held to four times a blind guess in place of two, and four runs together to two | Eight runs together are held to two. The old check failed 2 seeds of 48 with no leak. By the binomial law, eight runs notice every leak of 4% or more oftener than it did, where a blind guess links 1.6%. That was computed, and no leak was planted |
| A crowd's ways | Two cases got heavier loads, when the herald near the reader was [given more on purpose](../width-together.md) | The old loads are back for any other herald. For the near one, seven late pages must keep it and eight must leave it |
| A front page takes one trip | A real client gets five tries to write within the 100 ms that a hello waits | The tries stay, since a busy machine delays a browser. In virtual time, every request that is written within 99 ms must go with its hello. A wait of 60 ms fails that |
| A herald's forgotten tether | Its script's flag `--all-guards` is gone, so nothing leads a router back to its first guard | The script is gone too. [The bug's own test](herald-forgets-tether-that-it-lists.md) still plays that return |

**Cost.** The leak tests make five more runs of about 25 s each.

**Tried and failed.** The commits have no other attempt.

**Test.** `explain.TestAFaultPlantedInTheMeshIsBlamedForTheSlowestPage`, `tunnel.TestASlowLineIsNotFloodedAtFirst`, `routing.TestRoutingLinksNoBlocksOfOwnersThatGoAway`, `session.TestAnAnswerTakesTheWayWithTheLeastLoadOnceThereIsACrowd` and `e2e.TestEveryRequestThatIsWrittenInTimeGoesWithItsHello`.
