# further-folder-misses-passed-floor

State: fixed. Rank 3. Harm: wrong answer.

If a follower was off over two retirements and a change between them, and the other holder fails just after handing it the new claim, it serves the old files of every folder but the site's main one. `holder list` says meanwhile that readers wait.

**Found by.** An independent test of the fix for [two-retirements-hide-the-floor](two-retirements-hide-the-floor.md), by a model.

**How it showed.** A site had folders on ports 80 and 81, and its first holder was killed just after the follower had taken the claim. Readers of port 80 waited, but port 81 gave a deleted file 13 times in 30 s. That happened in 4 runs of 4, and in neither of 2 without the trigger. Before that fix, both ports gave old files.

**Cause.** By reading, `takesFloor` knows a new claim by the links that come with it, and an answer about a further folder never has those. That folder's turn to ask also comes only at its next look after the main one has the claim. Beside a holder that has lost its folder, it does get its [floor](../floors.md).

**Fix.** It went with [the new exchange](../holders-that-meet.md). A block has one signpost for all its folders, at an address that retirements do not change, so nothing has to be handed on.

**Test.** `holders.TestTheSignpostHoldsForAFurtherFolderAfterARetirement`.
