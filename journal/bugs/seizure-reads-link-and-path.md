# seizure-reads-link-and-path

State: open. Rank 2. Harm: exposure.

Whoever records a reader's first packet, and later seizes the site's serving key, can read which link was used. They can also read the path of a plain GET, if it has only words and short numbers.

**Found by.** The project's own notes on an earlier release.

**Cause.** The hello is sealed only to the serving key. It carries the link so that a stranger gets no answer, and the request to save a round trip.

**Fix.** Only in part. [Queries wait](seizure-reads-a-query.md) for the handshake, and so does a path with a run of eight letters and digits that is no word. That covers the usual tokens, and costs a round trip for files with a hash or a date in their names.

**Tried and failed.** These were worked out and not built. A proof in place of the link hides nothing, since the seized router has every link to try. Sending the link after the handshake would answer revoked readers.
A key that the holder hands to readers and later erases would let it mark each of them. One that it publishes daily needs a new beacon, which 0.3.1 cannot pass on. Sending no path early would cost every page a round trip, and still show the link.

**Test.** `daemon.TestASecretPathOfPlainWordsIsNoEarlyData` is expected to fail. `daemon.TestAPathThatMayHoldATokenIsNoEarlyData` shows the part that is fixed.
