# seizure-reads-link-and-path

State: open. Rank 2. Harm: exposure.

Whoever records a reader's first packet, and seizes the site's router on the same day, can read which link was used and the address of the visit's first page. Earlier days stay secret. Its memory also opens the first request of each connection of the last ten minutes, with any cookie or query.

**Found by.** The project's own notes on an earlier release.

**Cause.** A hello is made from public data, and its holder must open it, so that a revoked reader gets no answer and a page takes one round trip. Whoever has the holder's state can do the same, until some key is erased.
That key must be on disk, or restarts would show.

**Fix.** [Day keys](../one-round-trip.md) bound it to one day. Until 0.4.0 the link could be read for ever. The setting `first_requests` keeps the address out of the hello.

**Tried and failed.** 0.4.0 made [every request wait](../requests-wait.md), which hid the address and not the link, and made pages 1.8 times slower. Hourly keys would cost every router 19 to 192 MB a day, and show which sites are up.

**What to try.** Send the link and the address only under the keys of the handshake, at the price of a round trip. The [inner gate](../inner-gates.md) must then keep revoked readers away by itself.

**Test.** `session.TestAHolderThatIsSeizedOnTheSameDayOpensNoHello` is expected to fail. `session.TestASeizedHolderCannotTellWhichLinkARecordedHelloUsed` shows that the next day's disk opens nothing.
