# restored-keys-make-no-site

State: fixed. Rank 2. Harm: availability.

A member with no site yet could not make one after restoring her own keys.

**Found by.** An independent test of this release's fixes, by a model, on real routers. The fault came with them, and was in no release.

**Cause.** In [the first fix for restored phrases](new-site-belongs-to-restored-phrase.md), only her sites showed which seed was hers.

**Fix.** A removal of the keys stores a hash of the seed.

**Cost.** `block-keys.json` has version 3.

**Tried and failed.** Trusting the router's own backups caused [another fault](own-backup-brings-back-anothers-phrase.md).

**Test.** The script `keys-off` of `internal/cli`.
