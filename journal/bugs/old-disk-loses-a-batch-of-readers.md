# old-disk-loses-a-batch-of-readers

State: fixed. Rank 1. Harm: lost data.

A member added 80 readers with a friend up. A minute later the router came back on an old disk, and 36 or 47 of them were missing.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** One page of the sealed copy leaves every 10 to 20 s, and held 11 readers. Nothing kept commands from running ahead of that. A site with 750 readers also filled all 64 pages that a friend keeps.

**Fix.** A link that its reader's name gives is stored without its pass, and an item that is like the one before has only its name and ending. A page now holds 35 readers with names of 11 letters. `wick link add` waits while the readers that no friend has would overflow the next page.

**Tried and failed.** Nothing. Sending more pages after a large change was not built, since a friend would then see whose links a rekey has replaced.

**Elsewhere.** [Every command now waits for its pages](old-disk-loses-what-no-friend-has.md), which has replaced this wait and its cost.

**Cost.** After the first 35, a script adds about two readers a second while a friend is up.

**Test.** `e2e.TestAnOldDiskGetsBackABatchOfReaders` fails without the fix. The finder's script passed once with its trigger, and once without.
