# choosy-entry-keeps-a-reader-out

State: open. Rank 3. Harm: availability.

A hostile entry that passes its reader's tests, and drops the requests for real sites, keeps that reader from those sites for as long as it likes.

**Found by.** A review of the rules for changing entries, by a model.

**How it showed.** In virtual time, an entry swallowed its answers for one site. Two minutes later a page still did not come, with or without [the old rule of eight missed blocks](dead-blocks-show-a-second-entry.md).

**Cause.** An entry sees the name in each call, and a control has a random one. To the reader, a site that the entry drops looks just like a site that is silent on purpose.
A reader that left the entry in the first case would leave it in the second, and any site could then try one entry after another.

**Tried and failed.** [Five other rules](dead-blocks-show-a-second-entry.md) were argued. Each can be set off by a page, or beaten by the entry.

**Test.** `node.TestAReaderLeavesAnEntryThatPassesControlsAndDropsItsHellos`, which is expected to fail.
