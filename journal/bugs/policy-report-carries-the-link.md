# policy-report-carries-the-link

State: fixed. Rank 2. Harm: exposure.

If an unlisted site asked browsers to report breaches of its content policy, they sent the secret link to its server and to any other that it named.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** Chromium and Firefox both did, in 3 runs of 3.

**Cause.** A report quotes the page's address in its body, and wick edits only header fields.

**Fix.** Under a secret link, `wick browse` takes the reporting directives out of both policy fields, and drops the fields that name where reports go.

**Elsewhere.** Browsers ignore `report-uri` in a page's own `meta` element. A browser that is set up by hand still sends reports, and a site's own script can always read its address.

**Cost.** Such a site gets no reports.

**Test.** `browser.TestAPageUnderASecretLinkAsksForNoReports`, which fails with the fix taken out. The script passed once, and once with its control.
