# lone-follower-needs-confirm

State: open. Rank 2. Harm: availability.

A second router that is alone serves nothing until `wick confirm` if most of its arbiters have left for good. Nor does it serve the files that were edited while the first router's disk was full.

**Found by.** A review of the journal and the history, by a model, which found it in [the tests of arbiters](../arbiters-tested.md) but on no list of bugs. Another showed both parts with real folders in virtual time.

**Cause.** Each is the price of a fix for a wrong answer.

- A follower replaces arbiters one by one, but [leaves no list that is out of reach](unnoticed-snapshot-counts-old-arbiters.md), since that may be serving a snapshot beyond a split. So it takes most of them leaving at about the same time. After a day the status asks the member.
- A change that the first holder could not store [may have been undone since](unstored-change-outlasts-its-undo.md), and a first holder beyond a split would then serve the folder without it. That entry has the design that lost.

**Not built.** The follower could leave its arbiters by itself after that day. A split may last longer, so a right answer would rest on a wait.

**Left to try.** It could leave them once every friend of the first holder has a sealed page from after the change, since any snapshot would then be given away. One friend that is off for good would prevent that.

**Test.** `holders.TestAFollowerServesAloneThoughItsArbitersLeftLongBefore` and `holders.TestAFollowerServesAloneWhatAFullFirstHolderHasShown`, which are expected to fail.
