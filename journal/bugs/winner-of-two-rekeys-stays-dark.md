# winner-of-two-rekeys-stays-dark

State: not shown. Rank 1. Harm: availability.

After two routers had rekeyed one site at once, and the winner was stopped and killed, nobody reached the site for over 40 s, although that router called it reachable.

**Found by.** The audit's plan `short`, in one of three whole runs of CI on about the same code. Another of them failed that plan on starved cores, with other sites, and was not traced.

**How it showed.** Both routers had taken the site's keys at 8 s, and rekeyed it at 18 s to the same version. The winner was stopped at 26 s, before its command had ended, came up at 31 s, was killed, and came up again. From 33 s it called the claim saved and reachable, and the routers that we looked at held that claim.
Each request that began after 26 s and was not cut off by its own router's death timed out at 73 to 77 s, even the winner's own. None reached the site. Routers waited three times as long for a processor as they ran, but other sites answered.

**Cause.** Not traced. We do not know whether 0.7.0 has it.

**Why no test shows it.** **Real routers showed it** once, in `audit.TestPromisesHoldThroughTheShortPlan`, and it has not been reproduced.
