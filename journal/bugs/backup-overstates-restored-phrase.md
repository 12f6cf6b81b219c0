# backup-overstates-restored-phrase

State: fixed. Rank 1. Harm: wrong answer.

`wick backup` said that another member's restored phrase would own later sites, which it did not.

**Found by.** An independent test of this release's fixes, by a model, on real routers. The fault came with them, and was in no release.

**Cause.** The message knew nothing of [the first fix for restored phrases](new-site-belongs-to-restored-phrase.md).

**Fix.** While the member's own keys are off the router, it says that this phrase owns no later site.

**Cost.** None.

**Tried and failed.** Nothing else was tried.

**Test.** The script `keys-off` of `internal/cli`.
