# visitors-come-from-loopback

State: open. Rank 2. Harm: exposure.

A published program sees its visitors come from this machine, so it may show them a page that is meant for you, unless wick knows that page. A server on an unusual port that looks up its visitors' names tells your provider of each visit.

**Found by.** The project's own notes on an earlier release.

**How it showed.** Apache's `Require local` admits all of 127.0.0.0/8, and ngIRCd made three look-ups for three visits.

**Cause.** No address that a router can use without root is safe for all programs.

**Tried and failed.** [Four source addresses](../visitors-address.md) were weighed. An ordinary user then tried to reach a program on 127.0.0.1 from an address that the machine does not have. A plain socket cannot be bound to it, one with `IP_FREEBIND` cannot connect, and `IP_TRANSPARENT` is not permitted. So a router without root has only loopback and the machine's real addresses to choose from.

**What to try.** Run the program in a network namespace with no name server, and reach it from an address that is not loopback.

**Test.** `program.TestAVisitorGetsNoPageThatAProgramKeepsForLoopback`, which is expected to fail. The look-ups have no such test.
