# restart-doubts-edits-of-a-lone-site

State: fixed. Rank 1. Harm: wrong answer.

On a site with no second router, an undo and a large move that readers had already seen were put in doubt by a restart. The page then gave 503 until `wick confirm`.

**Found by.** An independent test of folders, by a model.

**Cause.** Nothing scanned such a folder but a list, a status or a request for a missing file. After a restart, the edits passed for ones made while the router was off.

**Fix.** A request starts a scan when it sees a content that the path has had before, or a new name. The router also scans the folder every 10 to 20 s, once it has an edition by which anything could be doubted. An edit that nobody has seen, made since the last scan before a stop, still counts as made while the router was off.

**Cost.** Those scans take at most 1% of the time, so a very large folder is scanned less often. They hash no large file that they can judge without.

**Test.** `holders.TestARestartDoubtsNoEditThatWasMadeWhileALoneRouterRan`.
