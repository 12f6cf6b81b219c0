# closed-port-takes-four-round-trips

State: fixed. Rank 3. Harm: availability.

At a site with one router, a reader learned that nothing answers on a port after four or five round trips, where the manual says three.

**Found by.** A review of [another fix](../requests-wait.md) against the promises, by a model.

**How it showed.** In the session's tests, a port whose program is down took 11 steps, and a round trip 3.

**Cause.** One holder can have three picks, so a reader believes a refusal only after three more. It asked for them one by one.

**Fix.** After a refusal it asks three picks at once.

**Tried and failed.** A draft counted the replies to those hellos and not the hellos, and a real reader at a site with followers crashed on a negative number of retries. Another gave them a retry's plan, whose random heralds missed the second holder, or left an owner's router.

**Elsewhere.** [A site with followers](followers-delay-a-closed-port.md) takes longer.

**Cost.** A visitor whom one holder refuses and another serves sends two hellos more.

**Test.** `session.TestAClosedPortIsKnownWithinThreeRoundTrips` fails without the fix.
