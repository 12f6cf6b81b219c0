# refusals-outrun-a-late-holder

State: open. Rank 2. Harm: wrong answer.

If a site's program runs on only one of its two routers, readers are refused at once while that one is out of reach, even for a moment.

**Found by.** Reading, after [the same fault of folders](holder-without-disk-refuses-readers.md).

**Cause.** A herald that cannot reach a holder gives its hellos to another, which refuses them. A holder that is only [slow or silent](lone-follower-resets.md) is waited for.

**Tried and failed.** Nothing was built for the rest. A holder does not know which ports the others have, and a reader does not know whether a holder will return. Holders could tell each other their ports, and send readers on.

**Test.** `session.TestAReaderThatIsRefusedWaitsForAHolderThatHeraldsPassOver` is expected to fail.
