# rebuild-lists-a-no-list-site

State: fixed. Rank 1. Harm: exposure.

A site without its list was listed while it was being built.

**Found by.** An independent test of the first fix of [no-list-still-lists-folders](no-list-still-lists-folders.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** The member's no counted only while a front page stood.

**Fix.** It counts whatever the folder has.

**Test.** `folder.TestWithoutTheListNoFolderIsListed`.
