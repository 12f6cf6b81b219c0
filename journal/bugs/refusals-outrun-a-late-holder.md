# refusals-outrun-a-late-holder

State: open. Rank 3. Harm: availability.

If a site's program runs on only one of its two routers, readers are refused while that one is slow.

**Found by.** Reading, after [the same fault of folders](holder-without-disk-refuses-readers.md).

**Cause.** Heralds pass over a late holder for 3 s, and a reader gives up after four refusals by the other.

**Tried and failed.** Nothing was built. A holder cannot know whether another runs the program, and waiting would delay the news of every closed port.

**Test.** `session.TestAReaderThatIsRefusedWaitsForAHolderThatHeraldsPassOver` is expected to fail.
