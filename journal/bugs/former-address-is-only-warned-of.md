# former-address-is-only-warned-of

State: open. Rank 2. Harm: exposure.

A sitemap with the site's former address on the open web is served, and wick only warns of it.

**Found by.** A review of the journal and the history, by a model, which found it in [a new member's trial](../a-new-members-trial.md) but on no list of bugs.

**Cause.** The search for names does not count a sitemap's addresses. By the same account, PHP source and a folder that is named after the author are also pointed out and served. The test has only the sitemap.

**Tried.** No fix yet.

**Test.** `folder.TestASitemapGivesNoReaderTheSitesFormerAddress` is expected to fail.
