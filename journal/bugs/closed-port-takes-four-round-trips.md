# closed-port-takes-four-round-trips

State: fixed. Rank 3. Harm: availability.

A reader learned that nothing answers on a port after four or five round trips, where the manual says three.

**Found by.** A review of [another fix](../requests-wait.md) against the promises, by a model.

**How it showed.** In the session's tests, a port whose program is down took 11 steps, and a round trip 3.

**Cause.** One holder can have three picks, so a reader believes a refusal only after three more. It asked for them one by one.

**Fix.** After the first refusal it asks the next three picks at once. A site with several holders may still take longer, since each must refuse.

**Cost.** A visitor whom one holder refuses and another serves sends two hellos more.

**Test.** `session.TestAClosedPortIsKnownWithinThreeRoundTrips` fails without the fix.
