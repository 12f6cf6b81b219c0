# refusal-page-fetches-an-aliass-icon

State: fixed. Rank 3. Harm: exposure.

A site could recognise a reader in a private window of Firefox, by posting a form to the alias of a link that it had given out.

**Found by.** An independent test of the day's changes to the gate, by a model, in real browsers. It showed in 2 of 2 runs, and in 0.7.0.

**Cause.** The gate refused the form with a plain page at the alias. Firefox asked for that page's icon, with a `Referer` that passed for the site's own.

**Fix.** That page is sandboxed and sends no referrer, as the gate's other pages are.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `browser.TestARefusedFormsPageCanAskForNothing`.
