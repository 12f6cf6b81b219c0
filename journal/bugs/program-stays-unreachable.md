# program-stays-unreachable

State: fixed. Rank 1. Harm: availability.

A program with two routers could stay unreachable while one of its heralds knew only the second router, although both called the site reachable.

**Found by.** An independent check of recorded requests against the promises, by a model.

**How it showed.** The second router had been off for 103 s, while links were added and revoked, and the first was then cut off for 80 s. With the mesh whole for 35 s, 3 of 4 requests failed after 45 s. After 90 s the two routers had still not met.

**Cause.** A second router has no program, and sends each visitor on. That reply counts as no failure, so every hello went to the same two nearest heralds, and the quicker reply ends the other. If the quicker herald had only the second router's tether, no pick led to the first.
The second router looks for the first by the same way, so that also explains why they did not meet.

We showed this by restarting a herald while the first router's guard had 300 legs to open to it again. Pages then waited for up to 17 s, until their tether was back.
**We did not find why a tether was missing for 90 s in the finder's run.** It was not so in 60 seeded meshes of 16 cores, or in 75 of ten whole routers, with kills, stops, pauses, cuts and old disks of up to 100 s and with links added and revoked. The fix does not depend on why.

**Fix.** Once a stream has been sent on twice, or refused, each further hello goes to one herald drawn at random. If that brings no reply, the next follows the usual plan. The call names that herald twice and one other after it, so entries of 0.7.0 do the same.
The slowest of the test's pages now takes about a second.

**Cost.** Those hellos take a herald that may be far, so a closed port is reported a little later.

**Not built.** Shuffling the list alone leaves the quick herald in two races of three. A list of one herald would send the reader to the fallback heralds whenever that one is asleep.

**Elsewhere.** The same herald can make a port seem closed. That is now half as common, and [stays open](restarted-herald-closes-a-port.md).

**Test.** `node.TestAReaderGetsPastAHeraldThatKnowsOnlyAHolderWhichSendsItOn`, which fails without the fix.
