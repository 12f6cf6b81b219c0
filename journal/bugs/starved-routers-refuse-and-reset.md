# starved-routers-refuse-and-reset

State: open. Rank 2. Harm: availability.

Routers that are short of processor time answer late and refuse connections, and may cut off slow downloads.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** The audit's plans `uneven` and `steady` have failed on a starved machine, and so did `return` in one run of three.

**Cause.** A router that is asked for more than its processor can do must refuse some of it. The downloads were probably evicted as stalled, which was not traced.

**Tried and failed.** Recovery [is now quicker](overload-trace.md), and [no connection waits for ever](starved-router-buries-old-connections.md). The resets were not looked into.

**Test.** `daemon.TestStarvedRoutersAnswerEveryPage` is expected to fail. It shows the pages that are refused or late, and not the resets.
