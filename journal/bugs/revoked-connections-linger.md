# revoked-connections-linger

State: fixed. Rank 1. Harm: availability.

A reader whose link had been revoked saw their connection end only 30 to 107 s later. The site's end was cut at once, so nothing more was served.

**Found by.** The project's own audit, three times in the plan `full` with seed 29989359, on starved cores. That run was not traced. A reader that is out of touch for 43 s shows the same in simulation.

**Cause.** The holder repeats a lost reset when the reader tries to resume, but heralds let a revoked link through for only 30 s. A reader that came later tried in vain for nearly four minutes.

**Fix.** Heralds answer such a hello with a signed key list that lacks the link. A stream that has had only such lists for 9 s ends once it has heard nothing from its holder for 25 s.

**Cost.** A herald that has a list from before a link was made can end that link's connection in an outage of 25 s, which it would have outlasted.

**Tried and failed.** Letting the link through for as long as its reader may try was not built, since a former reader could look for the owner for that long.

**Test.** `node.TestAReaderThatIsLongOutOfTouchLosesOnlyTheConnectionOfARevokedLink`.
