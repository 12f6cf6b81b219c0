# spikes-slow-the-shared-pacer

State: fixed. Rank 3. Harm: availability.

On a line whose delay spikes, as Wi-Fi's does, a lone download took up to a quarter longer than by plain TCP. No release had this.

**Found by.** An older fault script, in a run of all of them, by a model. It failed 4 runs of 4, with 12.9 to 14.3 s against TCP's 11.5. Release 0.7.0 took 12.0 and 12.2 s.

**Cause.** Both the tunnel's own controller and [the one pacer](../one-pacer.md) slowed down for the same queue. Only the first knows which delay a holdup explains.

**Fix.** The shared pacer slows down only for a queue that several tunnels meet. That also deletes its separate rules for one tunnel. The download then took 11.9 and 12.2 s.

**Cost.** While one tunnel sends alone, its own controller keeps the modem's queue short, as in 0.7.0. The first pages to another friend may meet that queue. Pages were not timed on real routers.

**Tried and failed.** Leaving out only the pause after a holdup gave 12.1 and 13.9 s.

**Test.** `tunnel.TestALoneTunnelsSpikesNeverSlowTheSharedPacer`.
