# seizure-reads-link-and-path

State: open. Rank 2. Harm: exposure.

Whoever records a reader's first packet, and later seizes the site's serving key, can read which link was used. If the reader runs 0.3.1, they can also read the path of a plain GET.

**Found by.** The project's own notes on an earlier release.

**Cause.** The hello is sealed only to the serving key. It carries the link so that a stranger gets no answer, and it carried the request to save a round trip.

**Fix.** Only for the path. A hello now carries no request but that for the front page, and no TLS or SSH opening. [All else waits](../requests-wait.md) for the handshake.

**Tried and failed.** The link cannot be hidden while a revoked reader gets no answer. A holder must then decide from the hello and its own state whether that one link is good. Whoever has that state can revoke each link in turn, and see which decision changes.
So the state would have to be erased, and readers would need its fresh public key before their first word. Asking for it would tell a revoked reader that the site is up, and so would publishing it daily, which also needs a beacon that 0.3.1 cannot pass on.

**Cost.** A page on a new connection took 1,050 ms in place of 576 ms in [the simulator](../requests-wait.md#cost).

**Test.** `session.TestASeizedHolderCannotTellWhichLinkARecordedHelloUsed` is expected to fail. `hiding.TestNoPathIsEarlyData` shows the part that is fixed, and fails without it.
