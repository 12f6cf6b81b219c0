# followers-copy-slowly

State: fixed. Rank 2. Harm: availability.

On busy links a second router took 8 to 22 s to copy an edit of 3 MiB, and readers of that file and of later edits waited or got 503.

**Found by.** The audit's plan `followers`, which it often failed.

**Cause.** Each large edit took two dials, one after the other. Picks that led to another holder were tried in turn. All pieces then came on one connection, which links queued behind readers' downloads.

**Fix.** The connection for the pieces' hashes is used for the pieces too, and further picks are tried side by side. An edit of up to four pieces has a connection for each, and during a run of edits those are dialled ahead. The median fell from 10.1 to 4.7 s.

**Cost, and what failed.** See [the measurements](../quick-copies.md).

**Test.** `holders.TestALargeEditWaitsForOneGreetingAndARunOfThemForNone`, `holders.TestPicksThatLeadToOtherHoldersAreNotTriedInTurn` and `mirror.TestEachPieceOfAnEditHasAConnectionOfItsOwn`.
