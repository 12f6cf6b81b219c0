# away-page-lends-a-login

State: fixed. Rank 1. Harm: exposure.

After a site had been away, a private window at the same address came with the member's name and password.

**Found by.** An independent test of clients and browsers, by a model.

**Cause.** A request within two minutes counts as the waiting page's reload, and was given the first request's whole header, less a list of fields. That list had `Cookie`, and lacked `Authorization` and `Referer`.

**Fix.** A reload keeps only the fields and cookies that both requests have, and the first one's `Sec-Fetch-` fields. The first request stays the measure, so a private window's try takes nothing from the ordinary one.

**Cost.** The site gets no `Referer` with a page that has waited.

**Tried and failed.** Adding `Authorization` to the list would have left the next field to be found.

**Test.** `browser.TestAnotherWindowIsLentNothingOfTheFirstRequest` and `browser.TestAnotherWindowsTryTakesNoLoginFromTheFirst`.
