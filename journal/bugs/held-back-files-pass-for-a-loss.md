# held-back-files-pass-for-a-loss

State: fixed. Rank 3. Harm: wrong answer.

If over half of a folder's files came to be held back while its router was off, as by an upgrade, `wick status` said that they were older than before, and `wick doctor` failed.

**Found by.** A model that followed the changelog from three real routers of 0.6.0. Two of a site's three files were a feed and a generator's settings that named their author.

**Cause.** A scan gives a held-back file as absent, and a folder that has lost over half of its files while nobody watched counts as replaced. Readers got 503 for those files in place of 404, which also showed that they exist.

**Fix.** A file that is held back does not count as lost. It is taken off the site, as it already was when there were fewer.

**Test.** `folder.TestFilesThatAreHeldBackAtAStartAreNoLoss`.
