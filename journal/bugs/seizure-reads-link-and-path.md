# seizure-reads-link-and-path

State: open. Rank 2. Harm: exposure.

Whoever records a reader's first packet, and later seizes the site's serving key, can read which link was used and the path of a plain GET. That matters if a site puts a token in a path.

**Found by.** The project's own notes on an earlier release.

**Cause.** The hello is sealed only to the serving key. It carries the link so that a stranger gets no answer, and the request to save a round trip.

**Tried and failed.** [Queries now wait](seizure-reads-a-query.md) for the handshake. A token in a path cannot be told from a file's name.

**What to try.** Sending no path early costs every first page a round trip. Sealing hellos to a key that the holder replaces daily and erases would cover the link too, and changes the wire.

**Test.** `daemon.TestATokenInAPathIsNoEarlyData`, which is expected to fail.
