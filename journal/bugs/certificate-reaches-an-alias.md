# certificate-reaches-an-alias

State: fixed. Rank 2. Harm: exposure.

With a fix for saved pages in place, a public site could make Chromium ask an unlisted program for any path, and learn that the reader had its bookmark. No release had this.

**Found by.** An independent test of the day's changes to the gate, by a model, in real browsers. It showed in 3 of 3 runs.

**Cause.** The gate took a GET with no `Accept` and no mark for the saving of a page. Chromium sends the same for the issuer that a site's certificate names. Saving a public page also fetched, and stored, whatever that page named under another site's alias.

**Fix.** That rule is gone.

**Cost.** [Saved pages lacked their pictures](saved-page-lacks-its-pictures.md) again, until another way was found.

**Tried and failed.** Nothing else was built.

**Test.** `browser.TestTheBrowsersOwnRequestsReachNoAlias`.
