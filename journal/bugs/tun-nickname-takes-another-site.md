# tun-nickname-takes-another-site

State: fixed. Rank 2. Harm: wrong answer.

Through `wick tun`, a redirect to a site's subdomain led to its main page, if that subdomain had been looked up first under a nickname.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** After a visit to `forum.library.wick`, a redirect from `library.wick` to the forum showed the main site.

**Cause.** A bare name borrows the secret of an earlier look-up of the same address, and borrowed that one's subdomain with it. The redirect was then renamed wrongly.

**Fix.** It borrows only the secret.

**Cost.** None.

**Test.** `tun.TestALookUpLendsAnotherNameNoSubdomain`, which fails with the fix taken out. The finder's script passes with and without its trigger.
