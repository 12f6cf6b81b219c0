# two-sites-of-a-folder-give-out-a-link

State: fixed. Rank 2. Harm: exposure.

A folder's second site served a file with the link to its first.

**Found by.** An independent test of the first fix of [built-site-hands-out-the-main-link](built-site-hands-out-the-main-link.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** Each site looked only for its own link.

**Fix.** It looks for those of all that publish its folder.

**Test.** `e2e.TestNeitherSiteOfAFolderGivesOutTheOthersLink`.
