# udp-waits-for-dead-holder

State: fixed. Rank 2. Harm: availability.

A UDP client got no answer for three minutes after its holder died, though the other holder was up.

**Found by.** An independent test of the ways in, by a model.

**How it showed.** Clients that kept their socket waited 180 s. One with a new socket was answered after 1 s.

**Cause.** A UDP stream waited for its own holder like one of TCP, although datagrams may be lost.

**Fix.** It is reset once another holder takes a new stream and its own has been silent for 25 s. The next datagram opens a new stream.

**Tried and failed.** With 9 s, a split of 5 s and its repair ended conversations whose holder was alive, in 2 of 5 runs of the audit's short plan.

**Elsewhere.** Forwards and `wick tun` open the new stream by themselves. A program that uses `mesh.Dial` gets an error, and dials again.

**Cost.** At a site with two holders, an outage of over 25 s ends a conversation, and the service then sees a new client.

**Test.** `e2e.TestAStreamOfDatagramsEndsWhenOnlyAnotherHolderAnswers` fails without the fix. With 9 s the finder's script passed with and without its trigger. With 25 s it passed once with its trigger, and the longest wait was 26 s.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
