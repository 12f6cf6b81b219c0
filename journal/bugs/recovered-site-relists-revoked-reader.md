# recovered-site-relists-revoked-reader

State: fixed. Rank 2. Harm: exposure.

A site that was made after an old disk's copy came back without `--stay-dark`. If its links had been replaced, it also listed a fresh link for a reader who had been revoked since.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** The site's sealed item had no settings. And a reader's item from before the new links never ends, so the name was given the next link that was not revoked.

**Fix.** The item has the ending of the site's serving while cut off, and the site stays dark unless that is there and has not been given. A reader with older links does not return if another has later ones, or if that name's present link is revoked.

**Cost.** A site's item is longer by an address. A site whose item was sealed by 0.5.0 comes back dark.

**Tried and failed.** Nothing else was tried.

**Test.** `home.TestARecoveredSiteStaysDarkIfItDid` and `TestARecoveredSiteListsNoReaderWhoWasRevokedAfterNewLinks`.
