# slow-mesh-hides-first-holder

State: fixed. Rank 3. Harm: availability.

In a mesh whose round trip took over 5 s, a follower never found its first holder, although pages still came. No release had this.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** On six real routers with 0.5 s a hop, `wick holder join` failed in 4 runs of 4.

**Cause.** Since [no holder acts on a hello alone](old-disk-and-clock-repeat-a-get.md), a first answer takes two round trips. Both had to fit into the 10 s that were meant for one.

**Fix.** The handshake has 10 s of its own, and the answer's time starts after it. The follower was then in step after 69 s, in one run.

**Not built.** To double the first answer's time would keep each look waiting for 20 s at a holder that is away.

**Elsewhere.** A first holder's call to its followers and a follower's requests for files connect in the same way.

**Cost.** A holder that finishes the handshake and then hangs is given up one round trip later.

**Test.** `daemon.TestAVisitToAHolderReturnsAfterItsHandshake` fails without the fix.
