# recovery-swaps-two-folders-histories

State: fixed. Rank 1. Harm: wrong answer.

After a site with several folders was recovered on another router, a restore of one folder could give another's files, even unpublished ones, and report success.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** One folder's copy lies at the top of a second router's folder, and only the first router remembered which. A new one chose afresh, so that copy's history passed for another folder's.

**Fix.** The second router keeps each copy where it lies, whatever is offered. It goes by its last offer, and else by the copies on its disk. That also covers a takeover, and a first router whose directory is lost. [A port that it has never had still takes the top copy](new-port-inherits-a-history.md).

**Cost.** Two second routers of one site may lay their copies out differently.

**Tried and failed.** Beginning the history anew when a copy's port changes was weighed and not built, since the real one would stay out of reach.

**Test.** `e2e.TestEachFolderKeepsItsHistoryUnderANewFirstRouter`.
