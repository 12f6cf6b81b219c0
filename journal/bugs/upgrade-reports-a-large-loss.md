# upgrade-reports-a-large-loss

State: fixed. Rank 3. Harm: wrong answer.

After an upgrade from 0.4.0, `wick status` says that a site has had a large loss, if its second router has missed two edits meanwhile. No file is lost.

**Found by.** The first [mesh that upgraded router by router](../upgrading-to-0.5.md), at both of its sites.

**Cause.** When such a follower joins, the first holder stamps each path that differs once more, with both sides' contents as its history. That history had the first holder's own content too, so the follower took each edit for a return to an earlier version.

**Fix.** A new file stays new when it prevails, by the rule that scans already had. That does not hold for a first holder that is behind, which would else answer readers with the file.
A first holder of 0.3 kept no list to show that it is ahead, so the warning can still come there, beside the files in doubt. `wick confirm` ends both.

**Test.** `edition.TestAnEditThatAFollowerMissedBeforeItsImportIsNoReturn` fails without the fix.
