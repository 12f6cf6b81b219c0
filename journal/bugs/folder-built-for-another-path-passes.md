# folder-built-for-another-path-passes

State: fixed. Rank 3. Harm: availability.

Every link of a site that was built for `/blog/` gave 404, and `publish` and `doctor` found nothing wrong.

**Found by.** A model that [tried wick as a new member](../a-new-members-trial.md).

**How it showed.** They were as silent about a front page or a program that redirects to its former address, a sitemap with that address, and a folder of PHP, whose source was served.

**Cause.** The visit looked only for other hosts, in the tags of `index.html`.

**Fix.** It looks up the front page's own addresses in the folder, follows the server's choice of front page, and knows those other signs. It still reads one page only.

**Test.** `doctor.TestAFolderThatWasMadeForAnotherPlaceIsToldThat` and `doctor.TestAProgramThatSendsItsReadersToItsFormerAddressIsToldThat`.
