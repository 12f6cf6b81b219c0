# power-cut-empties-rebuilt-pages

State: fixed. Rank 1. Harm: lost data.

After a whole site had been unpacked anew, a power cut emptied its unchanged pages at every router.

**Found by.** An independent test of the first fix of [power-cut-empties-published-pages](power-cut-empties-published-pages.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** Only files whose content was news were written out.

**Fix.** So is each file that was lately made anew.

**Test.** `folder.TestAChangeIsOnTheDiskBeforeItIsStamped`.
