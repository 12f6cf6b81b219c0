# recover-prints-revoked-main-link

State: fixed. Rank 1. Harm: wrong answer.

After `wick link remove SITE main`, `wick keys recover` and `wick site list` on a new router printed the revoked link.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A key without a claim always gave the first of its main links.

**Fix.** `keys recover` passes over the main links that the mesh has revoked. Where the mesh is not asked, as in `site list`, a key without a claim shows only the site's address.

**Elsewhere.** `wick restore` printed its backup's main link in the same way, and now asks the running router too. [A stopped one](stopped-router-gives-out-revoked-link.md) cannot be asked.

**Cost.** `site list` and `restore` show no secret link for a site of which the router has only the key.

**Tried and failed.** Nothing.

**Test.** `e2e.TestARecoveryPrintsNoRevokedMainLink` and `e2e.TestARestorePrintsNoRevokedMainLink`.
