# own-link-in-a-name

State: fixed. Rank 2. Harm: exposure.

A list showed a folder that was named after the site's link.

**Found by.** An independent test of the first fix of [built-site-hands-out-the-main-link](built-site-hands-out-the-main-link.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** Only contents were searched.

**Fix.** Names are searched too.

**Test.** `folder.TestNoNameGivesOutItsOwnSitesLink`.
