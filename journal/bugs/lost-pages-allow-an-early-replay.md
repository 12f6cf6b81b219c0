# lost-pages-allow-an-early-replay

State: open. Rank 3. Harm: wrong answer.

A `GET` that was recorded in a first packet can reach a site again when four things come together: the site's router has an old disk, its clock is slow, its witnesses are as slow, and no friend who is up has a page from its last 40 s.

**Found by.** A model. It is what is left of [a fixed bug](wrong-witnesses-replay-an-early-request.md).

**Cause.** The router's disk, its clock, its witnesses and the friends that it can reach are all that it can ask. Here each says what it said before the request first came.

**Fix.** None is possible for a holder that acts on a first packet, since it has the same inputs both times. Waiting for every friend would help only where one is off, and would end early data for a router whose friend stays off.

**Once called a limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md).

**Open again.** A later review of the limits, by a model, found a design that has not been tried. The argument holds only for a holder that acts on a first packet. A program could get first requests only after the handshake, perhaps just in the first minutes after a start, which would cost a round trip then.

**That design was weighed, and not built.** A slow clock reaches the recording's stamp as long after the start as it is slow. So a wait of five minutes only asks for a clock that is six minutes slow, and every owner would pay a round trip after each start.

**Test.** `daemon.TestOldDisksEverywhereTakeNoEarlierStamp`, which is expected to fail.
