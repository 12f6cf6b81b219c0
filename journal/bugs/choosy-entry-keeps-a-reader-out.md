# choosy-entry-keeps-a-reader-out

State: fixed. Rank 3. Harm: availability.

A hostile entry that passes its reader's tests, and drops the requests for real sites, keeps that reader from those sites for as long as it likes.

**Found by.** A review of the rules for changing entries, by a model.

**How it showed.** In virtual time, an entry swallowed its answers for one site. Two minutes later a page still did not come, with or without [the old rule of eight missed blocks](dead-blocks-show-a-second-entry.md).

**Cause.** An entry sees the name in each call, and a control has a random one. To the reader, a site that the entry drops looks just like a site that is silent on purpose.
A reader that left the entry in the first case would leave it in the second, and any site could then try one entry after another.

**Tried and failed.** [Five other rules](dead-blocks-show-a-second-entry.md) were argued. Each can be set off by a page, or beaten by the entry. So were these, and none was built.

| Change | Why not |
| --- | --- |
| Bring back the rule of eight missed blocks | It helps only a reader who tries eight sites, and lets any page show a second entry. That exposure is worse than this bug |
| After some minutes, send one site's hellos by the standby | A silent site then sees the second entry, and the standby sees that site |
| Change entries by the clock | No site has a part in it, but every reader then meets a hostile entry sooner or later |
| Heralds sign for each hello | It changes the wire, and a herald that works with the site can withhold its receipt. The entry can also pass the hello and drop the answer, as it does in the test |

**Fix.** The reader keeps its entry, and hides the name from it. Its eighth hello, and every third after that, is sealed to a random door as a [control](../controls.md). An entry that drops those, or cuts what follows them, fails its tests.

**Cost.** Each such page takes about 13 s. An entry that studies the lengths and times of records could still tell a page from a test.

**Test.** `node.TestAReaderGetsPastAnEntryThatPassesControlsAndDropsItsHellos`.
