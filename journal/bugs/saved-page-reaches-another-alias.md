# saved-page-reaches-another-alias

State: fixed. Rank 3. Harm: exposure.

Saving a public page fetched files from another site's alias. No release had this.

**Found by.** An independent test of the first fix of [saved-page-lacks-its-pictures](saved-page-lacks-its-pictures.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** A save's requests were admitted to every alias.

**Fix.** That rule is gone.

**Test.** `browser.TestTheBrowsersOwnRequestsReachNoAlias`.
