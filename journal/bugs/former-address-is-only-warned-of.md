# former-address-is-only-warned-of

State: fixed. Rank 2. Harm: exposure.

A sitemap with the site's former address on the open web was served, and wick only warned of it.

**Found by.** A review of the journal and the history, by a model, which found it in [a new member's trial](../a-new-members-trial.md) but on no list of bugs.

**Cause.** The search for names did not count a sitemap's addresses. PHP source was also pointed out and served.

**Fix.** A file that states its site's address outside the mesh is held back: a sitemap, `robots.txt`, `CNAME`, a feed, and a page with a canonical link, a base or `og:url`.
The host counts as a name, so one `wick allow --name` lets it through in all files and later builds. `example.org` and this machine's own addresses count for nothing.
The source of PHP and its kind is held back too. The warning is deleted. A folder with the account's name, or with only held-back files, was already not shown.

**Weighed, and not built.** Holding back only the sitemap hides nothing, since most generators write the same address into every page.

**Cost.** A site that was built for its former address has most pages held back after the upgrade, until its member builds it again or allows that name. None of 12 Hugo sites that were built for `/` lost a file.

**What is left.** An ordinary link to the former site is served, as any link is. `wick doctor` names it if the front page takes its parts from there.

**Test.** `folder.TestASitemapGivesNoReaderTheSitesFormerAddress`, `metadata.TestASitesAddressOutsideTheMeshCountsAsAName` and `metadata.TestAProgramsSourceIsHeldBack`.
