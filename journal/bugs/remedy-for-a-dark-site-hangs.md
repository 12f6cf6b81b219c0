# remedy-for-a-dark-site-hangs

State: fixed. Rank 2. Harm: crash or hang.

After a link of a dark site was revoked, `wick claim NAME --stay-dark=false` waited in vain, and no friend heard of the revocation. No release had this by default.

**Found by.** An independent test of [dark sites](island-shows-its-owners.md), by a model.

**Cause.** A notice kept the choice that its site had when the router first tried to give it.

**Fix.** A notice that is dark takes up each change of the state. One that names no site, as for a closed port, still waits until all the router's sites serve islands.

**Test.** `e2e.TestADarkSiteSaysSoAndTheRemedyReleasesWhatWaited` fails without the fix.
