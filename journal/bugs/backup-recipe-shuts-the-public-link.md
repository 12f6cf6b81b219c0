# backup-recipe-shuts-the-public-link

State: fixed. Rank 2. Harm: availability.

A site that was made public after its backup lost its public link by the recipe for a lost laptop, while `wick rekey` said that the links stay.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The rekey warned only if the site was absent or public on this router.

**Fix.** It also warns if the mesh has the notice that the beaten claim was made public, or if that claim is newer than the backup's.

**Cost.** None.

**Test.** `e2e.TestARekeySaysThatItShutsALinkWhichWasMadePublicAfterTheBackup`.
